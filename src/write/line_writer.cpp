#include "write/line_writer.h"

#include <poll.h>
#include <unistd.h>

#include <cstring>
#include <future>
#include <unordered_map>
#include <unordered_set>

#include "base/fail.h"
#include "base/host.h"
#include "formats/recording.h"
#include "text/time_text.h"
#include "write/answer_printer.h"
#include "write/json_record.h"

namespace freezeframe {
namespace {

constexpr std::size_t read_size = 256 << 10;

// Room for the largest record: a megabyte of values, in hexadecimal or as 16,384 named numbers.
constexpr std::size_t line_size_max = 16 << 20;

// Lines with no answer yet. Past it, input waits.
constexpr std::size_t unprinted_max = 1 << 17;

// When no input comes for this long, the cluster is given its patience to answer what has.
constexpr int idle_ms = 200;

// Keys given without a session rank above those that the gateway makes up, which saves look-ups.
constexpr std::uint32_t default_session = 1;

struct Line {
  std::uint64_t ticket = 0;
  JsonRecord record;
};

class LineWriter {
 public:
  LineWriter(Gateway& gateway, std::string dataset, AnswerPrinter& printer)
      : gateway_(gateway), dataset_(std::move(dataset)), printer_(printer) {}

  Result<> read_all(int input);

 private:
  Result<> wait_for_input(int input);
  Result<std::size_t> read_some(int input);
  void cut_lines(std::size_t fresh_from);
  void take_line(std::string_view text);
  Result<> take_on_sensors();
  Result<> declare(const std::vector<SensorSpec>& specs);
  Result<> append_lines();
  Result<Offer> offer_of(const Line& line, const Dataset& dataset);

  Gateway& gateway_;
  std::string dataset_;
  AnswerPrinter& printer_;
  std::string chunk_ = std::string(read_size, '\0');
  std::string buffer_;
  bool overlong_ = false;  // The start of the line in `buffer_` has been thrown away.
  std::size_t line_number_ = 0;
  std::vector<Line> lines_;
  std::unordered_map<std::string, SensorId> taken_on_;
  std::unordered_map<std::string, std::string> refused_;  // Among `lines_`, and why.
  Bytes values_;
  std::future<Result<>> flushing_;
};

Result<> LineWriter::read_all(int input) {
  for (bool ended = false; !ended;) {
    const std::size_t before = buffer_.size();
    ended = TRY(read_some(input)) == 0;
    if (ended) buffer_ += '\n';
    cut_lines(before);
    TRY(take_on_sensors());
    TRY(append_lines());
    if (printer_.unprinted() >= unprinted_max) {
      TRY(gateway_.flush());
      printer_.drain();
    }
  }
  return flushing_.valid() ? flushing_.get() : Result<>{};
}

// P10. The flush has a thread of its own, since a line that came meanwhile would be left unread
// while the seal passed its time.
Result<> LineWriter::wait_for_input(int input) {
  pollfd waiting{input, POLLIN, 0};
  bool flushes_all = false;
  for (int ready = 0; ready == 0;) {
    ready = poll(&waiting, 1, flushes_all && !flushing_.valid() ? -1 : idle_ms);
    if (flushing_.valid() && flushing_.wait_for(0s) == std::future_status::ready) {
      TRY(flushing_.get());
    }
    if (ready == 0 && !flushing_.valid() && !std::exchange(flushes_all, true)) {
      flushing_ = std::async(std::launch::async, [this] { return gateway_.flush(); });
    }
  }
  return {};
}

Result<std::size_t> LineWriter::read_some(int input) {
  TRY(wait_for_input(input));
  ssize_t count = 0;
  do {
    count = read(input, chunk_.data(), chunk_.size());
  } while (count < 0 && errno == EINTR);
  if (count < 0) return fail(ErrorCode::failed, "cannot read the input: {}", std::strerror(errno));
  buffer_.append(chunk_, 0, static_cast<std::size_t>(count));
  return static_cast<std::size_t>(count);
}

void LineWriter::cut_lines(std::size_t fresh_from) {
  std::size_t start = 0;
  for (std::size_t end = buffer_.find('\n', fresh_from); end != std::string::npos;
       end = buffer_.find('\n', start)) {
    take_line(std::string_view(buffer_).substr(start, end - start));
    start = end + 1;
  }
  buffer_.erase(0, start);
  if (buffer_.size() > line_size_max) {
    overlong_ = true;
    buffer_.clear();
  }
}

void LineWriter::take_line(std::string_view text) {
  ++line_number_;
  if (std::exchange(overlong_, false)) {
    return printer_.refuse(printer_.expect(line_number_),
                           fmt::format("it is longer than {} MiB", line_size_max >> 20U));
  }
  if (text.find_first_not_of(" \t\r") == std::string_view::npos) return;
  const std::uint64_t ticket = printer_.expect(line_number_);
  Result<JsonRecord> record = parse_json_record(text);
  if (!record) return printer_.refuse(ticket, record.error().message);
  lines_.push_back({ticket, std::move(*record)});
}

// All the new sensors among the lines are registered together, each from its first good record.
Result<> LineWriter::take_on_sensors() {
  const CatalogPtr catalog = gateway_.catalog();
  const Dataset& dataset = *catalog->find(dataset_);
  std::vector<SensorSpec> specs;
  std::vector<SensorId> known;
  std::unordered_set<std::string_view> listed;
  refused_.clear();
  for (Line& line : lines_) {
    const std::string& name = line.record.sensor;
    if (taken_on_.contains(name) || listed.contains(name)) continue;
    if (const Sensor* sensor = dataset.find(name); sensor != nullptr && !sensor->retired) {
      known.push_back(sensor->id);
      taken_on_.emplace(name, sensor->id);
      continue;
    }
    Result<SensorSpec> spec = spec_of(line.record);
    const Result<> fits =
        spec ? pack_values(line.record, spec->channels, values_) : fail(spec.error());
    if (fits) {
      specs.push_back(std::move(*spec));
      listed.insert(name);
    } else {
      printer_.refuse(line.ticket, fits.error().message);
      line.record.values.clear();
    }
  }
  if (!known.empty()) TRY(gateway_.adopt(known));
  return specs.empty() ? Result<>{} : declare(specs);
}

Result<> LineWriter::declare(const std::vector<SensorSpec>& specs) {
  const Result<std::vector<SensorId>> ids = gateway_.declare(specs);
  if (ids) {
    for (std::size_t i = 0; i < specs.size(); ++i) taken_on_.emplace(specs[i].name, (*ids)[i]);
    return {};
  }
  if (ids.error().code != ErrorCode::invalid) return fail(ids.error());
  if (specs.size() == 1) {
    refused_.emplace(specs[0].name, ids.error().message);
    return {};
  }
  const auto middle = specs.begin() + std::ssize(specs) / 2;
  TRY(declare({specs.begin(), middle}));
  return declare({middle, specs.end()});
}

// Its values are appended to `values_`, and its span has only their size.
Result<Offer> LineWriter::offer_of(const Line& line, const Dataset& dataset) {
  const JsonRecord& record = line.record;
  const auto id = taken_on_.find(record.sensor);
  if (id == taken_on_.end()) return fail(Error{ErrorCode::invalid, refused_.at(record.sensor)});
  const std::size_t start = values_.size();
  const Result<> packed = pack_values(record, dataset.find(id->second)->schema->channels, values_);
  if (!packed) {
    values_.resize(start);
    return fail(packed.error());
  }
  return Offer{record.seq ? Key{id->second, record.session.value_or(default_session), *record.seq}
                          : gateway_.next_key(id->second),
               SensorTime{record.time.value_or(Instant{}).time_since_epoch()},
               record.flags | (record.time ? 0 : flag::untimed),
               ByteSpan(values_).subspan(start),
               record.causes,
               line.ticket};
}

Result<> LineWriter::append_lines() {
  const CatalogPtr catalog = gateway_.catalog();
  const Dataset& dataset = *catalog->find(dataset_);
  std::vector<Offer> offers;
  values_.clear();
  for (const Line& line : lines_) {
    if (line.record.values.empty()) continue;  // It has been refused.
    if (const Result<Offer> offer = offer_of(line, dataset)) {
      offers.push_back(*offer);
    } else {
      printer_.refuse(line.ticket, offer.error().message);
    }
  }
  std::size_t start = 0;
  for (Offer& offer : offers) {
    offer.values = ByteSpan(values_).subspan(start, offer.values.size());
    start += offer.values.size();
    offer.stamp_offset = formats::stamp_for(offer.time, offer.flags) - as_instant(offer.time);
  }
  Result<> appended = offers.empty() ? Result<>{} : gateway_.append(offers);
  lines_.clear();
  return appended;
}

}  // namespace

Result<> write_lines(const std::string& cluster_file, GatewayOptions options, int input,
                     std::FILE* output) {
  AnswerPrinter printer(output);
  const Gateway* explainer = nullptr;
  options.on_verdicts = [&](const Verdicts& verdicts) { printer.answer(verdicts, *explainer); };
  std::unique_ptr<Gateway> gateway = TRY(Gateway::open(cluster_file, options));
  explainer = gateway.get();
  Result<> written = LineWriter(*gateway, options.dataset, printer).read_all(input);
  if (written || gateway->status().pending == 0) {
    const Result<> finished = gateway->finish();
    if (written) written = finished;
  }
  gateway.reset();
  printer.close();
  if (const auto line = printer.first_unanswered_line(); line && !written) {
    written.error().message += fmt::format(
        ". Line {} and those after it have no answer, and may or may not be saved", *line);
  }
  if (!written || printer.rejected() == 0) return written;
  return fail(ErrorCode::rejected, "{} of {} records were not saved; their answers say why",
              printer.rejected(), printer.expected());
}

}  // namespace freezeframe
