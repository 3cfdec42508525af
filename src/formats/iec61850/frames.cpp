#include "formats/iec61850/frames.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "formats/characters.h"

namespace freezeframe::formats::iec61850 {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u24;
using boost::endian::load_big_u32;
using Fault = tl::unexpected<const char*>;

constexpr std::size_t header_size = 8;
constexpr std::size_t id_size_max = 255;
constexpr int nesting_max = 16;
constexpr const char* bad_length = "a field is longer than what holds it";

// The fields of one level of BER. Lengths and integers may be padded.
class Fields {
 public:
  explicit Fields(ByteSpan bytes) : at_(bytes.data()), end_(at_ + bytes.size()) {}

  // False at the end, and at a field that does not fit.
  bool next() {
    if (end_ - at_ < 2) return false;
    const std::uint8_t* from = at_ + 2;
    std::ptrdiff_t size = at_[1];
    if (size >= 0x80) {
      const std::ptrdiff_t digits = size - 0x80;
      if (digits == 0 || digits > 4 || digits > end_ - from) return false;
      for (size = 0; from < at_ + 2 + digits; ++from) size = size << 8 | *from;
    }
    if (size > end_ - from) return false;
    tag = *at_;
    value = {from, from + size};
    at_ = from + size;
    return true;
  }

  bool were_whole() const { return at_ == end_; }

  // Leaves `sound` false if it is no such number.
  std::uint32_t count(bool& sound) const {
    std::uint64_t number = 0;
    for (const std::uint8_t byte : value) number = number << 8 | byte;
    sound = sound && !value.empty() && value.size() <= 8 && number <= UINT32_MAX;
    return static_cast<std::uint32_t>(number);
  }

  // A bit of its own for each of the tags that a sequence numbers from zero.
  std::uint32_t bit() const { return (tag & 0xC0) == 0x80 ? 1U << (tag & 0x1F) : 0; }

  std::uint8_t tag = 0;
  ByteSpan value;

 private:
  const std::uint8_t* at_;
  const std::uint8_t* end_;
};

// Some devices pad it to a fixed size.
Parsed<std::string_view> id_in(ByteSpan bytes) {
  std::string_view id = as_text(bytes);
  id = id.substr(0, id.find('\0'));
  if (id.empty() || id.size() > id_size_max) return Fault("its stream's name is empty or too long");
  return id;
}

Duration utc_time_in(ByteSpan bytes) {
  const std::int64_t fraction = load_big_u24(&bytes[4]);
  return std::chrono::seconds(load_big_u32(bytes.data())) +
         Duration(fraction * 1'000'000'000 >> 24);
}

// The clock has failed, or is not synchronised.
bool is_unlocked(ByteSpan utc_time) { return (utc_time[7] & 0x60) != 0; }

SensorTime locked_time_in(ByteSpan bytes) {
  return SensorTime(bytes.size() == 8 && !is_unlocked(bytes) ? utc_time_in(bytes) : Duration());
}

// A position's first bit is its higher one. In any other string, the first is bit 0.
Parsed<Entry> bits_in(ByteSpan bytes) {
  if (bytes.empty() || bytes.size() > 9 || bytes[0] > (bytes.size() > 1 ? 7 : 0))
    return Fault("a bit string is malformed, or has over 64 bits");
  const std::size_t bits = 8 * (bytes.size() - 1) - bytes[0];
  if (bits == 2) return Entry{Entry::Kind::position, bytes[1] >> 6};
  std::uint64_t word = 0;
  for (std::size_t bit = 0; bit < bits; ++bit)
    word |= (std::uint64_t{bytes[1 + bit / 8]} >> (7 - bit % 8) & 1) << bit;
  return Entry{bits == 13 || bits == 14 ? Entry::Kind::quality : Entry::Kind::integer,
               static_cast<std::int64_t>(word)};
}

std::int64_t integer_in(ByteSpan bytes, bool is_signed) {
  std::uint64_t number = is_signed && bytes[0] >= 0x80 ? UINT64_MAX : 0;
  for (const std::uint8_t byte : bytes) number = number << 8 | byte;
  return static_cast<std::int64_t>(number);
}

// The tags are those of MMS's `Data`.
Parsed<Entry> entry_in(std::uint8_t tag, ByteSpan bytes) {
  using enum Entry::Kind;
  using namespace std::chrono;
  const std::size_t size = bytes.size();
  if (tag == 0x83 && size == 1) return Entry{boolean, bytes[0] != 0 ? 1 : 0};
  if (tag == 0x84) return bits_in(bytes);
  if ((tag == 0x85 || tag == 0x86) && size >= 1 && size <= 9) {
    const std::int64_t number = integer_in(bytes, tag == 0x85);
    if ((tag == 0x85 || number >= 0) && (size < 9 || bytes[0] == (number < 0 ? 0xFF : 0)))
      return Entry{integer, number};
  }
  if (tag == 0x87 && (size == 5 || size == 9))
    return Entry{size == 5 ? float32 : float64, integer_in(bytes.subspan(1), false)};
  if (tag == 0x89 && size <= text_size / 2) return Entry{octets, 0, bytes};
  if ((tag == 0x8A || tag == 0x90) && size <= text_size) return Entry{text, 0, bytes};
  if (tag == 0x8C && (size == 4 || size == 6)) {
    const sys_days day =
        size == 6 ? sys_days(1984y / 1 / 1) + days(load_big_u16(&bytes[4])) : sys_days();
    return Entry{
        integer,
        Duration(day.time_since_epoch() + milliseconds(load_big_u32(bytes.data()))).count()};
  }
  if (tag == 0x91 && size == 8) return Entry{integer, utc_time_in(bytes).count()};
  return Fault("an entry has an unknown type, or the wrong size for its type");
}

Parsed<> add_entries(ByteSpan bytes, int depth, std::vector<Entry>& entries) {
  if (depth > nesting_max) return Fault("its structures are nested too deeply");
  Fields fields(bytes);
  while (fields.next()) {
    const Parsed<> added = fields.tag == 0xA1 || fields.tag == 0xA2
                               ? add_entries(fields.value, depth + 1, entries)
                               : entry_in(fields.tag, fields.value).map([&](Entry entry) {
                                   entries.push_back(entry);
                                 });
    if (!added) return added;
  }
  return fields.were_whole() ? Parsed<>() : Fault(bad_length);
}

// The last sample of a frame that was parsed field by field.
struct Model {
  std::size_t place = 0;
  ByteSpan bytes;
  ByteSpan count;
};

// The samples of a frame mostly differ only in their counts and data, and are then alike in shape.
bool parse_like(const Model& model, const Sample& its, ByteSpan bytes, Sample& sample) {
  if (bytes.size() != model.bytes.size() || model.count.size() != 2 ||
      its.data.data() < model.count.data()) {
    return false;
  }
  const auto is_alike = [&](std::size_t from, std::size_t to) {
    return from == to || std::memcmp(&bytes[from], &model.bytes[from], to - from) == 0;
  };
  const auto count_at = static_cast<std::size_t>(model.count.data() - model.bytes.data());
  const auto data_at = static_cast<std::size_t>(its.data.data() - model.bytes.data());
  if (!is_alike(count_at + 2, data_at) || !is_alike(0, count_at) ||
      !is_alike(data_at + its.data.size(), bytes.size())) {
    return false;
  }
  sample = its;
  sample.count = load_big_u16(&bytes[count_at]);
  sample.data = bytes.subspan(data_at, its.data.size());
  return true;
}

Parsed<> parse_sample(ByteSpan bytes, Sample& sample, ByteSpan& count) {
  constexpr std::uint32_t required = 0b1000'1101;
  std::uint32_t seen = 0;
  bool sound = true;
  ByteSpan id;
  Fields fields(bytes);
  for (; fields.next(); seen |= fields.bit()) {
    // clang-format off
    switch (fields.tag) {
      case 0x80: id = fields.value; break;
      case 0x82: sample.count = fields.count(sound); count = fields.value; break;
      case 0x83: sample.revision = fields.count(sound); break;
      case 0x84: sample.refreshed = locked_time_in(fields.value); break;
      case 0x85: sample.synch = fields.count(sound); break;
      case 0x86: sample.rate = fields.count(sound); break;
      case 0x87: sample.data = fields.value; break;
      case 0x88: sample.rate_unit = fields.count(sound); break;
      default: break;
    }
    // clang-format on
  }
  if (!fields.were_whole()) return Fault(bad_length);
  if ((seen & required) != required) return Fault("it lacks svID, smpCnt, confRev or its data");
  if (!sound) return Fault("a counter is empty or too large");
  return id_in(id).map([&](std::string_view name) { sample.id = name; });
}

}  // namespace

Parsed<Envelope> open_envelope(const LinkFrame& frame) {
  const ByteSpan bytes = frame.bytes;
  if (bytes.size() < header_size) return Fault("it is cut short");
  const std::size_t size = load_big_u16(&bytes[2]);
  if (size < header_size || size > bytes.size()) return Fault("it is not as long as it says");
  Fields fields(bytes.subspan(header_size, size - header_size));
  if (!fields.next()) return Fault(bad_length);
  if (fields.tag != (Protocol{frame.type} == Protocol::sv ? 0x60 : 0x61))
    return Fault("it does not hold what its EtherType says");
  return Envelope{load_big_u16(bytes.data()), bytes[4] >= 0x80, fields.value};
}

Parsed<> parse_samples(ByteSpan body, std::vector<Sample>& samples) {
  samples.clear();
  Model model;
  std::uint32_t stated = 0;
  bool sound = true;
  Fields fields(body);
  while (fields.next()) {
    if (fields.tag == 0x80) stated = fields.count(sound);
    if (fields.tag != 0xA2) continue;
    Fields each(fields.value);
    while (each.next()) {
      Sample& sample = samples.emplace_back();
      if (parse_like(model, samples[model.place], each.value, sample)) continue;
      model = {samples.size() - 1, each.value};
      if (const Parsed<> parsed = parse_sample(each.value, sample, model.count); !parsed)
        return parsed;
    }
    if (!each.were_whole()) return Fault(bad_length);
  }
  if (!fields.were_whole()) return Fault(bad_length);
  if (!sound || stated == 0 || stated != samples.size())
    return Fault("it does not have as many samples as it says");
  return {};
}

Parsed<> parse_goose(ByteSpan body, Goose& goose) {
  constexpr std::uint32_t required = 0b1101'0011'0011;
  std::uint32_t seen = 0;
  std::uint32_t stated = 0;
  bool sound = true;
  ByteSpan id;
  ByteSpan time;
  ByteSpan data;
  goose.is_repeated = goose.simulated = goose.needs_commissioning = false;
  Fields fields(body);
  for (; fields.next(); seen |= fields.bit()) {
    // clang-format off
    switch (fields.tag) {
      case 0x80: id = fields.value; break;
      case 0x81: goose.lifetime = std::chrono::milliseconds(fields.count(sound)); break;
      case 0x84: time = fields.value; break;
      case 0x85: goose.state = fields.count(sound); break;
      case 0x86: goose.is_repeated = std::ranges::any_of(fields.value, std::identity()); break;
      case 0x87: goose.simulated = fields.count(sound) != 0; break;
      case 0x88: goose.revision = fields.count(sound); break;
      case 0x89: goose.needs_commissioning = fields.count(sound) != 0; break;
      case 0x8A: stated = fields.count(sound); break;
      case 0xAB: data = fields.value; break;
      default: break;
    }
    // clang-format on
  }
  if (!fields.were_whole()) return Fault(bad_length);
  if ((seen & required) != required || time.size() != 8)
    return Fault("it lacks gocbRef, timeAllowedtoLive, t, stNum, confRev or its data");
  if (!sound) return Fault("a counter is empty or too large");
  for (Fields each(data); each.next();) --stated;
  if (stated != 0) return Fault("it does not have as many entries as it says");
  goose.changed = SensorTime{utc_time_in(time)};
  goose.unlocked = is_unlocked(time);
  goose.entries.clear();
  return id_in(id).and_then([&](std::string_view name) {
    goose.id = name;
    return add_entries(data, 0, goose.entries);
  });
}

}  // namespace freezeframe::formats::iec61850
