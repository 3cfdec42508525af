#include "formats/comtrade/writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/fail.h"
#include "formats/decimal.h"
#include "text/time_text.h"

namespace freezeframe::formats::comtrade {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t timestamp_max = 0xFFFF'FFFE;

struct Column {
  const Channel* channel = nullptr;
  std::size_t offset = 0;
  double least = 0;
  double greatest = 0;
};

// The format has no quoting, and limits the length of each name.
std::string as_field(std::string_view text, std::size_t size_max) {
  std::size_t size = std::min(text.size(), size_max);
  while (size > 0 && size < text.size() && (text[size] & 0xC0) == 0x80) --size;
  std::string field(text.substr(0, size));
  std::ranges::replace_if(
      field, [](unsigned char c) { return c == ',' || c < ' '; }, '_');
  return field;
}

class Writer {
 public:
  explicit Writer(const Recording& recording)
      : recording_(recording), row_size_(recording.row_size()) {
    std::size_t offset = 0;
    for (const Channel& channel : recording.sensor.channels) {
      if (is_bytes(channel.field.type)) {
        out_.notes.push_back(
            fmt::format("channel '{}' is not a number, and is left out", channel.name));
      } else {
        (channel.field.type == ChannelType::boolean ? statuses_ : analogs_)
            .push_back({&channel, offset});
      }
      offset += channel.field.size;
    }
  }

  Result<WrittenRecord> write(unsigned line_frequency) {
    if (analogs_.empty() && statuses_.empty())
      return fail(ErrorCode::invalid, "it has no channel of numbers");
    for (Column& column : analogs_) survey(column);
    choose_tick();
    write_channels();
    write_timing(line_frequency);
    for (std::size_t row = 0; row < recording_.size(); ++row)
      binary_ ? write_binary(row) : write_ascii(row);
    return std::move(out_);
  }

 private:
  double value(std::size_t row, const Column& column) const {
    return number_at(&recording_.values[row * row_size_ + column.offset],
                     column.channel->field.type);
  }

  Duration elapsed(std::size_t row) const { return recording_.times[row] - recording_.times[0]; }
  std::uint32_t timestamp(std::size_t row) const {
    return divide_rounding(elapsed(row).count(), tick_.count());
  }

  void survey(Column& column) {
    for (std::size_t row = 0; row < recording_.size(); ++row) {
      const double number = value(row, column);
      binary_ = binary_ && std::abs(number) <= std::numeric_limits<float>::max() &&
                static_cast<float>(number) == number;
      if (!std::isfinite(number)) continue;
      column.least = std::min(column.least, number);
      column.greatest = std::max(column.greatest, number);
    }
    if (column.channel->field.type == ChannelType::int64 &&
        std::max(-column.least, column.greatest) >= 0x1p53) {
      out_.notes.push_back(
          fmt::format("channel '{}' is rounded to 16 digits", column.channel->name));
    }
  }

  // A timestamp has 32 bits, which hold 4.29 s of nanoseconds. Records are never moved onto a
  // nominal rate, so over a longer span the tick grows, and the report says if that rounds a time.
  void choose_tick() {
    std::int64_t common = 0;
    for (std::size_t row = 0; row < recording_.size(); ++row)
      common = std::gcd(common, elapsed(row).count());
    const std::int64_t span = elapsed(recording_.size() - 1).count();
    while (span / tick_.count() >= timestamp_max) tick_ *= 10;
    if (common % tick_.count() == 0) return;
    if (span / common < timestamp_max) {
      tick_ = Duration(common);
    } else {
      out_.notes.push_back(fmt::format(
          "times are rounded to {}, since COMTRADE has 32 bits for them", format_duration(tick_)));
    }
  }

  template <class... Args>
  void line(fmt::format_string<Args...> format, Args&&... args) {
    out_.cfg += fmt::format(format, std::forward<Args>(args)...) + "\r\n";
  }

  void write_channels() {
    line("{},freezeframe,2013", as_field(recording_.sensor.name, 64));
    line("{},{}A,{}D", analogs_.size() + statuses_.size(), analogs_.size(), statuses_.size());
    for (std::size_t i = 0; i < analogs_.size(); ++i) {
      const auto& [channel, offset, least, greatest] = analogs_[i];
      line("{},{},,,{},1,0,0,{:.7g},{:.7g},1,1,P", i + 1, as_field(channel->name, 128),
           channel->unit.empty() ? "NONE" : as_field(channel->unit, 32), std::floor(least),
           std::ceil(greatest));
    }
    for (std::size_t i = 0; i < statuses_.size(); ++i)
      line("{},{},,,0", i + 1, as_field(statuses_[i].channel->name, 128));
  }

  void write_timing(unsigned line_frequency) {
    // Nine decimals make the timestamps nanoseconds. Older readers know only six, so those are used
    // where they are enough.
    const Duration start = recording_.times[0].time_since_epoch();
    bool micros = start % 1us == 0s;
    for (std::size_t row = 0; row < recording_.size() && micros; ++row)
      micros = timestamp(row) * tick_ % 1us == 0s;
    if (micros) tick_ = std::chrono::ceil<std::chrono::microseconds>(tick_);
    const std::string text = format_instant(Instant(start));
    line("{}\r\n0\r\n0,{}", line_frequency, recording_.size());
    for (int repeat = 0; repeat < 2; ++repeat) {  // The trigger is the first sample.
      line("{}/{}/{},{}", text.substr(8, 2), text.substr(5, 2), text.substr(0, 4),
           text.substr(11, micros ? 15 : 18));
    }
    line("{}\r\n{}\r\n0,0\r\n0,0", binary_ ? "FLOAT32" : "ASCII",
         micros ? tick_ / 1us : tick_.count());
  }

  template <class T>
  void put(T number) {
    out_.dat.append(reinterpret_cast<const char*>(&number), sizeof number);
  }

  void write_binary(std::size_t row) {
    put(static_cast<std::uint32_t>(row + 1));
    put(timestamp(row));
    for (const Column& column : analogs_) put(static_cast<float>(value(row, column)));
    for (std::size_t first = 0; first < statuses_.size(); first += 16) {
      std::uint16_t word = 0;
      for (std::size_t i = first; i < std::min(first + 16, statuses_.size()); ++i) {
        word |= (value(row, statuses_[i]) != 0 ? 1U : 0U) << (i - first);
      }
      put(word);
    }
  }

  void write_ascii(std::size_t row) {
    auto to = std::back_inserter(out_.dat);
    fmt::format_to(to, "{},{}", row + 1, timestamp(row));
    for (const Column& column : analogs_) {
      const double number = value(row, column);
      if (std::isnan(number) || number == 99999) {  // Spelled so, that number means "missing".
        out_.dat += std::isnan(number) ? ",99999" : ",9.9999E4";
      } else {
        fmt::format_to(to, ",{}", number);
      }
    }
    for (const Column& column : statuses_) out_.dat += value(row, column) != 0 ? ",1" : ",0";
    out_.dat += "\r\n";
  }

  const Recording& recording_;
  std::size_t row_size_;
  std::vector<Column> analogs_;
  std::vector<Column> statuses_;
  bool binary_ = true;
  Duration tick_ = 1ns;
  WrittenRecord out_;
};

}  // namespace

Result<WrittenRecord> write_record(const Recording& recording, unsigned line_frequency) {
  return Writer(recording).write(line_frequency);
}

}  // namespace freezeframe::formats::comtrade
