// The span that earlier runs may have lost. It is owed until somebody has been told of all of it,
// by a clock that the nodes have confirmed.
#pragma once

#include "base/host.h"
#include "freezeframe/gateway.h"

namespace freezeframe::gateway {

inline GatewayStatus::Span widest(GatewayStatus::Span one, GatewayStatus::Span other) {
  return {std::min(one.from, other.from), std::max(one.to, other.to)};
}

class LostSpan {
 public:
  using Span = GatewayStatus::Span;

  // It takes the place of one that is no longer owed.
  void add(Span more) {
    found_ = span_ && owed_ ? widest(*span_, more) : more;
    span_ = found_;
    owed_ = true;
    told_ = false;
  }

  // Until it is confirmed, the span must do for each clock that the gateway has had.
  void follow_clock(Duration moved_since_start, bool confirmed) {
    if (!span_ || std::exchange(settled_, confirmed)) return;
    if (std::chrono::abs(moved_since_start) >= move_min) {
      const Span before = *span_;
      span_ = widest(before, {std::max(found_.from + moved_since_start, Instant{}),
                              found_.to + moved_since_start});
      told_ = told_ && span_->from > before.from - move_min && span_->to < before.to + move_min;
      if (told_) span_ = before;
    }
    owed_ = !(told_ && settled_);
  }

  void on_told() {
    told_ = true;
    owed_ = owed_ && !settled_;
  }

  const std::optional<Span>& span() const { return span_; }
  bool is_news() const { return span_ && !told_; }
  bool is_owed() const { return owed_; }
  Instant owed_from() const { return owed_ && span_ ? span_->from : end_of_time; }

 private:
  static constexpr Duration move_min = 1ms;

  Span found_;
  std::optional<Span> span_;
  bool owed_ = false;
  bool told_ = false;
  bool settled_ = false;
};

}  // namespace freezeframe::gateway
