// A sensor's count while it is plain: one session, in order, with no lifts. Automatic keys may rise
// by any step. It stands in front of
// the sensor's `Stamper`, which knows every rule but is spread over the heap, and gives the same
// verdicts. The stamper catches up when the window is closed.
#pragma once

#include <utility>

#include "gateway/live/stamper.h"

namespace freezeframe::gateway {

class Window {
 public:
  // It goes on from the greatest key that has a verdict.
  void open(const Stamper& stamper) {
    const std::optional<Stamper::Tip> tip = stamper.tip();
    if (!tip) return;
    mode_ = tip->stamp ? Mode::saving : Mode::rejecting;
    session_ = tip->key.session;
    seq_ = tip->key.seq;
    through_ = tip->stamp.value_or(Stamp{}).instant;
    // So a record with no time is left to the stamper, which notes that it follows the lifted one.
    logical_ = tip->is_lifted ? UINT32_MAX : tip->stamp.value_or(Stamp{}).logical;
  }

  void close(Stamper& stamper) {
    const Mode was = std::exchange(mode_, Mode::closed);
    if (was >= Mode::saving) stamper.save_through({{}, session_, seq_}, {through_, logical_});
    if (was == Mode::rejecting) stamper.pass_through({{}, session_, seq_});
  }

  // True if the key is the next, and `base`, which is above the seal, can be its stamp as it is.
  [[gnu::always_inline]] bool save(const Key& key, Instant base) {
    if (mode_ != Mode::saving || !is_next(key) || base <= through_) return false;
    seq_ = key.seq;
    through_ = base;
    logical_ = 0;
    return true;
  }

  // The same for an automatic key with no time, which may share its instant with the one before.
  std::optional<Stamp> save_untimed(const Key& key, Instant base) {
    if (mode_ != Mode::saving || !is_automatic() || !is_next(key) || base < through_ ||
        logical_ == UINT32_MAX) {
      return std::nullopt;
    }
    seq_ = key.seq;
    logical_ = std::exchange(through_, base) == base ? logical_ + 1 : 0;
    return Stamp{base, logical_};
  }

  // The same for so many records that follow one by one, whose base times rise to `last`.
  bool save(const Key& key, Instant base, std::uint32_t count, Instant last) {
    if (!save(key, base)) return false;
    seq_ += count - 1;
    through_ = last;
    return true;
  }

  // True if the key is the next after one that was rejected too.
  bool reject(const Key& key) {
    if (mode_ != Mode::rejecting || !is_next(key)) return false;
    seq_ = key.seq;
    return true;
  }

  // Whether the count has got as far as this key, which the stamper may not know yet.
  bool has_passed(const Key& key) const {
    return mode_ != Mode::closed && key.session == session_ && key.seq <= seq_;
  }
  Instant through() const { return through_; }  // The latest stamp, while it is saving.
  bool is_saving() const { return mode_ >= Mode::saving; }

  // Whether the key is further on in the count, which has all been saved so far.
  bool is_before(const Key& key) const {
    return is_saving() && key.session == session_ && key.seq > seq_;
  }
  bool is_next(const Key& key) const {
    return key.session == session_ && key.seq > seq_ && (key.seq == seq_ + 1 || is_automatic());
  }
  bool skips_to(const Key& key) const { return is_before(key) && !is_next(key); }
  bool is_automatic() const { return freezeframe::is_automatic({{}, session_, seq_}); }

  // While records wait that have overtaken the next, `save` takes none.
  void set_paused(bool paused) { mode_ = paused ? Mode::paused : Mode::saving; }

 private:
  enum class Mode : std::uint8_t { closed, rejecting, saving, paused };

  std::uint64_t seq_ = 0;
  Instant through_;
  std::uint32_t logical_ = 0;
  std::uint32_t session_ = 0;
  Mode mode_ = Mode::closed;
};

}  // namespace freezeframe::gateway
