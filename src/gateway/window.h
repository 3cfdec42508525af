// A sensor's count while it is plain: one session, no lifts, and no record overtaken by more than
// a few. It stands in front of the sensor's `Stamper`, which knows every rule but is spread over
// the heap, and gives the same verdicts. The stamper catches up when the window is closed.
#pragma once

#include <array>
#include <bit>

#include "gateway/stamper.h"

namespace freezeframe::gateway {

class Window {
 public:
  // It goes on from the greatest key that has a verdict, if that is of a count.
  void open(const Stamper& stamper);
  void close(Stamper& stamper) {
    if (mode_ != Mode::closed) catch_up(stamper);
  }

  // True if the key is new, and `base`, which is above the seal, can be its stamp as it is.
  bool save(const Key& key, Instant base, Instant seal) {
    return save_if_next(key, base) ||
           (may_save(key, base) && save_out_of_turn(key.seq, base, seal));
  }

  // The same, if it also leaves no record missing.
  bool save_if_next(const Key& key, Instant base) {
    if (key.seq != seq_ + 1 || ahead_ != 0 || !may_save(key, base)) return false;
    seq_ = key.seq;
    through_ = base;
    return true;
  }

  // True if the key is new, and the next after one that was rejected too.
  bool reject(const Key& key) {
    if (mode_ != Mode::rejecting || key.session != session_ || key.seq <= seq_ ||
        key.seq != seq_ + 1) {
      return false;
    }
    seq_ = key.seq;
    return true;
  }

  // The stamp up to which no record is missing.
  Instant through() const { return through_; }

 private:
  enum class Mode : std::uint8_t { closed, saving, rejecting };

  static constexpr unsigned width = 8;

  // Of a stamp that is ahead only the low bits are kept, which is enough within 4 s of `through_`.
  using Bits = std::uint32_t;
  static constexpr Duration reach{std::numeric_limits<Bits>::max()};
  static Bits bits_of(Instant stamp) { return static_cast<Bits>(stamp.time_since_epoch().count()); }

  Instant stamp_at(unsigned place) const {
    return through_ + Duration{Bits{stamps_[(seq_ + 1 + place) % width] - bits_of(through_)}};
  }

  bool may_save(const Key& key, Instant base) const {
    return mode_ == Mode::saving && key.session == session_ && key.seq > seq_ && base > through_;
  }

  bool save_out_of_turn(std::uint64_t seq, Instant base, Instant seal);
  void catch_up(Stamper& stamper);

  std::uint64_t seq_ = 0;  // The last in an unbroken count.
  Instant through_;
  std::array<Bits, width> stamps_{};  // By sequence number, in a ring.
  std::uint32_t session_ = 0;
  std::uint8_t ahead_ = 0;  // Bit n: number `seq_ + 1 + n` is saved.
  Mode mode_ = Mode::closed;
};

}  // namespace freezeframe::gateway
