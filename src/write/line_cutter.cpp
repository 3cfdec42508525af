#include "write/line_cutter.h"

#include <algorithm>
#include <utility>

#include "write/line_protocol.h"

namespace freezeframe {

void LineCutter::add(std::string_view bytes) {
  buffer_ += bytes;
  if (bytes.find('\n') != std::string_view::npos) cut(Quotes::may_close);
  while (buffer_.size() > line_size_max && awaits_a_quote()) cut(Quotes::first_stays_open);
  if (buffer_.size() > line_size_max) {
    is_overlong_ = true;
    buffer_.clear();
  }
}

void LineCutter::end() {
  buffer_ += '\n';
  cut(Quotes::stay_open);
}

void LineCutter::waited(Duration time) {
  if (quote_waited_ && (*quote_waited_ += time) >= quote_awaited) cut(Quotes::first_stays_open);
}

std::optional<std::size_t> LineCutter::unfinished() const {
  return buffer_.empty() && !is_overlong_ ? std::nullopt : std::optional(next_number_);
}

void LineCutter::cut(Quotes quotes) {
  const std::string_view text = std::string_view(buffer_).substr(0, buffer_.rfind('\n') + 1);
  std::size_t start = 0;
  while (start < text.size()) {
    const bool may_go_on =
        quotes == Quotes::may_close || (quotes == Quotes::first_stays_open && start > 0);
    const std::optional<std::size_t> end = is_line_protocol_ && !is_overlong_
                                               ? end_of_point(text, start, may_go_on)
                                               : text.find('\n', start);
    if (!end) break;
    const std::string_view line = text.substr(start, *end - start);
    each_(next_number_, std::exchange(is_overlong_, false) ? std::nullopt : std::optional(line));
    next_number_ += 1 + (is_line_protocol_ ? std::ranges::count(line, '\n') : 0);
    start = *end + 1;
  }
  if (start > 0) quote_waited_.reset();
  if (start < text.size() && !quote_waited_) quote_waited_ = Duration();
  buffer_.erase(0, start);
}

}  // namespace freezeframe
