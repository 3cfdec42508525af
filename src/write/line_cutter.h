// Cuts a stream into the lines that each get one answer.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "freezeframe/time.h"

namespace freezeframe {

class LineCutter {
 public:
  // Room for the largest record: a megabyte of values, in hexadecimal or as 16,384 named numbers.
  static constexpr std::size_t line_size_max = 16 << 20;

  // A string's sender has so long to close it. The lines behind an open quote wait meanwhile.
  static constexpr Duration quote_awaited = std::chrono::seconds(2);

  // It is given the line's number, from 1, and its text unless that was too long.
  using Each = std::function<void(std::size_t, std::optional<std::string_view>)>;

  // A line of line protocol goes on through the line breaks in its strings.
  LineCutter(bool is_line_protocol, Each each)
      : is_line_protocol_(is_line_protocol), each_(std::move(each)) {}

  void add(std::string_view bytes);
  void end();

  // Tells it that the caller was ready for more so long. Only that counts against an open quote.
  void waited(Duration time);
  bool awaits_a_quote() const { return quote_waited_.has_value(); }

  // The number of the line that has begun and not ended, if there is one.
  std::optional<std::size_t> unfinished() const;

 private:
  enum class Quotes : std::uint8_t { may_close, first_stays_open, stay_open };
  void cut(Quotes quotes);

  bool is_line_protocol_;
  Each each_;
  std::string buffer_;
  bool is_overlong_ = false;  // The start of the line in `buffer_` has been thrown away.
  std::size_t next_number_ = 1;
  std::optional<Duration> quote_waited_;
};

}  // namespace freezeframe
