// The numbers of the fields are those of `prompb/remote.proto` and `prompb/types.proto`.
#include "web/prometheus/messages.h"

#include <snappy.h>

#include <bit>
#include <cmath>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace freezeframe::web::prometheus {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;

// Prometheus sends one selector at a time. A pattern may list some thousands of sensors.
constexpr std::size_t request_bytes_max = 1 << 20;
constexpr std::size_t selectors_max = 16;
constexpr std::size_t matchers_max = 64;

constexpr std::uint64_t stale_marker = 0x7FF0'0000'0000'0002;
constexpr std::int32_t answer_of_samples = 0;

constexpr std::uint32_t number_field(std::uint32_t tag) {
  return protozero::tag_and_type(tag, protozero::pbf_wire_type::varint);
}

constexpr std::uint32_t bytes_field(std::uint32_t tag) {
  return protozero::tag_and_type(tag, protozero::pbf_wire_type::length_delimited);
}

Millis millis_in(pbf_reader& in) { return std::clamp(in.get_int64(), -millis_max, millis_max); }

Result<Matcher> matcher_in(pbf_reader in) {
  Matcher matcher;
  while (in.next()) {
    switch (in.tag_and_type()) {
      case number_field(1): {
        const std::uint64_t kind = in.get_uint64();
        if (kind > static_cast<std::uint64_t>(Matcher::Kind::not_matching))
          return fail(ErrorCode::invalid, "a matcher is of the unknown type {}", kind);
        matcher.kind = static_cast<Matcher::Kind>(kind);
        break;
      }
      case bytes_field(2):
        matcher.label = in.get_string();
        break;
      case bytes_field(3):
        matcher.value = in.get_string();
        break;
      default:
        in.skip();
    }
  }
  return matcher;
}

Result<Hints> hints_in(pbf_reader in) {
  Hints hints;
  while (in.next()) {
    switch (in.tag_and_type()) {
      case number_field(1):
        hints.step = millis_in(in);
        break;
      case bytes_field(2):
        hints.function = in.get_string();
        break;
      case number_field(3):
        hints.start = millis_in(in);
        break;
      case number_field(4):
        hints.end = millis_in(in);
        break;
      case number_field(7):
        hints.range = millis_in(in);
        break;
      default:
        in.skip();
    }
  }
  if (hints.step < 0 || hints.range < 0)
    return fail(ErrorCode::invalid, "a query's step or range is negative");
  return hints;
}

Result<Selector> selector_in(pbf_reader in) {
  Selector selector;
  while (in.next()) {
    switch (in.tag_and_type()) {
      case number_field(1):
        selector.start = millis_in(in);
        break;
      case number_field(2):
        selector.end = millis_in(in);
        break;
      case bytes_field(3):
        if (selector.matchers.size() == matchers_max)
          return fail(ErrorCode::usage, "a query may have {} matchers", matchers_max);
        selector.matchers.push_back(TRY(matcher_in(in.get_message())));
        break;
      case bytes_field(4):
        selector.hints = TRY(hints_in(in.get_message()));
        break;
      default:
        in.skip();
    }
  }
  return selector;
}

Result<std::vector<Selector>> selectors_in(pbf_reader in) {
  std::vector<Selector> selectors;
  std::vector<std::int32_t> accepted;
  while (in.next()) {
    switch (in.tag_and_type()) {
      case bytes_field(1):
        if (selectors.size() == selectors_max)
          return fail(ErrorCode::usage, "a request may have {} queries", selectors_max);
        selectors.push_back(TRY(selector_in(in.get_message())));
        break;
      case number_field(2):
        accepted.push_back(in.get_enum());
        break;
      case bytes_field(2):
        for (const std::int32_t type : in.get_packed_enum()) accepted.push_back(type);
        break;
      default:
        in.skip();
    }
  }
  if (!accepted.empty() && std::ranges::count(accepted, answer_of_samples) == 0)
    return fail(ErrorCode::usage, "this answers only with the response type SAMPLES");
  return selectors;
}

void write_series(const Series& series, pbf_writer& out) {
  for (const Label& label : series.labels) {
    pbf_writer field(out, 1);
    field.add_string(1, label.name);
    field.add_string(2, label.value);
  }
  for (const Sample& sample : series.samples) {
    pbf_writer field(out, 2);
    field.add_fixed64(
        1, std::isnan(sample.value) ? stale_marker : std::bit_cast<std::uint64_t>(sample.value));
    field.add_int64(2, sample.at);
  }
}

}  // namespace

Result<std::vector<Selector>> parse_request(std::string_view body) {
  std::size_t size = 0;
  if (snappy::GetUncompressedLength(body.data(), body.size(), &size) && size > request_bytes_max)
    return fail(ErrorCode::usage, "a remote read may have {} MiB", request_bytes_max >> 20U);
  std::string message;
  if (!snappy::Uncompress(body.data(), body.size(), &message))
    return fail(ErrorCode::invalid, "the body of a remote read must be one block of Snappy");
  try {
    return selectors_in(pbf_reader(message));
  } catch (const protozero::exception& error) {
    return fail(ErrorCode::invalid, "the body is no ReadRequest: {}", error.what());
  }
}

void AnswerWriter::add_result(const std::vector<Series>& all) {
  pbf_writer answer(message_);
  // A nested writer leaves out a message that is empty.
  if (all.empty()) return answer.add_message(1, std::string());
  pbf_writer result(answer, 1);
  for (const Series& series : all) {
    pbf_writer field(result, 1);
    write_series(series, field);
  }
}

std::string AnswerWriter::finish() const {
  std::string body;
  snappy::Compress(message_.data(), message_.size(), &body);
  return body;
}

}  // namespace freezeframe::web::prometheus
