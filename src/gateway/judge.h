// Gives each record its verdict and its stamp, and puts it in the open draft; or makes it wait.
#pragma once

#include "gateway/causes.h"
#include "gateway/claims.h"
#include "gateway/lookups.h"

namespace freezeframe::gateway {

class Judge {
 public:
  // The parts of its outlet that it works on.
  struct Parts {
    Sensors& sensors;
    Queues& queues;
    Claims& claims;
    Lookups& lookups;
    Drafts& drafts;
  };

  // `cut` sends the open draft, which is full.
  Judge(Context& context, GroupId group, Causes& causes, Parts parts, std::function<void()> cut);

  // The usual record: it has no cause, is neither late nor future, and fits its sensor's window.
  // `flags` replaces the offer's own. False if it is any other, and then nothing has changed.
  [[gnu::always_inline]] bool save_if_plain(std::uint32_t index, const Offer& offer,
                                            std::uint32_t flags, Instant base) {
    Draft& draft = drafts_.open();
    if (!offer.causes.empty()) return false;
    Lane& lane = sensors_.lane(index);
    // A clock that is ahead may be set right at any moment, so it does not count as a report.
    const bool fits = is_on_time(base)
                          ? sensors_.save(index, offer.key, base, draft.seal_before())
                          : is_ahead(base) && lane.window.save_if_next(offer.key, base);
    if (!fits) return false;
    draft.save(offer, flags, {base}, lane.layout, lane.latest);
    if (draft.full()) [[unlikely]]
      cut_();
    return true;
  }

  // The same for as many of an observed frame as can be. Gives their number.
  std::size_t save_plain(std::uint32_t index, Frame frame);

  // Any record, as it comes; or one that has been kept elsewhere.
  void admit(std::uint32_t index, const Offer& offer, Instant base);
  void admit(std::uint32_t index, Held held);

  // The offer is a retry of this record, or in conflict with it.
  void repeat(std::uint32_t index, const Offer& offer, const Judged& first);

  // Judges what no longer has to wait. True if it has left some for the next turn.
  bool release_queued();

  // Causes that never come must run out together, and not in turn.
  void ask_about_causes(std::uint32_t index);

  void on_found(GroupId from, const FoundVerdicts& found);

  // When a key last came that may have had a verdict already.
  Uptime repeated_at() const { return repeated_at_; }

 private:
  bool is_on_time(Instant base) const {
    return base > drafts_.seal() && base <= context_.clock + ahead_slack;
  }
  bool is_ahead(Instant base) const {
    return base > drafts_.seal() && base <= context_.clock + context_.dataset->max_skew;
  }
  bool reject_if_late_again(std::uint32_t index, const Offer& offer, Instant base);
  bool refuse_if_denied(std::uint32_t index, const Offer& offer);
  bool judge(std::uint32_t index, const Offer& offer, Instant base, const Held* held);
  void judge_new(std::uint32_t index, Offer offer, Instant base, Causes::Outcome causes);
  void look_up(std::uint32_t index, Held held);
  Causes::Outcome outcome_of(std::span<const Token> causes);
  std::optional<Verdict> fault_in_time(std::uint32_t index, std::uint32_t flags,
                                       Instant base) const;
  void distrust_if_fallen(std::uint32_t index, const Key& key, Instant base);
  void update_reported(std::uint32_t index, std::uint32_t flags);

  Context& context_;
  const GroupId group_;
  Causes& causes_;
  Sensors& sensors_;
  Queues& queues_;
  Claims& claims_;
  Lookups& lookups_;
  Drafts& drafts_;
  std::function<void()> cut_;
  Uptime repeated_at_ = long_ago;
};

}  // namespace freezeframe::gateway
