#include "gateway/window.h"

#include <utility>

namespace freezeframe::gateway {

void Window::open(const Stamper& stamper) {
  const std::optional<Stamper::Tip> tip = stamper.tip();
  if (!tip) return;
  mode_ = tip->stamp ? Mode::saving : Mode::rejecting;
  session_ = tip->key.session;
  seq_ = tip->key.seq;
  through_ = tip->stamp.value_or(Stamp{}).instant;
}

bool Window::save_out_of_turn(std::uint64_t seq, Instant base, Instant seal) {
  const std::uint64_t place = seq - seq_ - 1;
  if (place >= width || (ahead_ >> place & 1) != 0 || base > through_ + reach) return false;
  // A gap that the seal has passed is no longer waited for, and only the stamper remembers those.
  if (ahead_ != 0 && stamp_at(std::countr_zero(ahead_)) <= seal) return false;
  const unsigned lower = ahead_ & ((1U << place) - 1);
  const unsigned higher = ahead_ ^ lower;
  if (lower != 0 && base <= stamp_at(std::bit_width(lower) - 1)) return false;
  if (higher != 0 && base >= stamp_at(std::countr_zero(higher))) return false;

  stamps_[seq % width] = bits_of(base);
  ahead_ |= 1U << place;
  if (const int unbroken = std::countr_one(ahead_); unbroken > 0) {
    through_ = stamp_at(unbroken - 1);
    seq_ += unbroken;
    ahead_ >>= unbroken;
  }
  return true;
}

void Window::catch_up(Stamper& stamper) {
  const Key last{{}, session_, seq_};
  if (std::exchange(mode_, Mode::closed) == Mode::rejecting) return stamper.pass_through(last);
  stamper.save_through(last, through_);
  for (; ahead_ != 0; ahead_ &= ahead_ - 1) {
    const int place = std::countr_zero(ahead_);
    stamper.place({{}, session_, seq_ + 1 + place}, stamp_at(place), {stamp_at(place)});
  }
}

}  // namespace freezeframe::gateway
