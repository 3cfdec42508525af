// When a stream's next batch is cut.
//
// One is cut when the seal can gain about a period, or can reach an instant that someone waits
// for. So aligned sensors get their batch as soon as the last has reported. Failing that, records
// wait a little over a period.
#pragma once

#include "gateway/context.h"

namespace freezeframe::gateway {

class Pacer {
 public:
  // How the stream stands.
  struct State {
    Instant seal;      // Of the last batch.
    Instant awaited;   // By a reader or an effect.
    Instant reported;  // By every sensor. The seal reaches further only as `lateness` runs out.
    Duration lateness{};
    std::size_t unacked_batches = 0;
    bool prompt = false;   // Something here waits for the acks.
    bool urgent = false;   // The open draft has something that has held the seal already.
    bool wanted = false;   // It has a cause, whose effect waits. Any seal will do for that.
    bool stalled = false;  // Nothing more is judged until there are acks.
    bool deaf = false;     // No replica is heard, so no acks may come for long.
    bool held = false;     // By an effect, whose cause is ruled out only as batches are delivered.
    Duration behind{};     // How long ago the records came that are being judged.
    int writers = 1;       // That hold the group's frontier.
    // How far the frontier would trail even after a batch now. Zero while a look-up or a move
    // waits.
    Duration stuck_behind{};
    bool questioned = false;  // Any record may be a cause or an effect, in a chain that is slow.
  };

  struct Cut {
    Instant seal;
    int writers = 1;
    bool may_rest = false;  // Every replica understands `Append::rest`.
    bool replicas_are_busy = false;
  };

  explicit Pacer(Context& context) : context_(context) {}

  bool is_due(const State& state, Instant reachable_seal);

  // When it may next be, unless a record or a message comes first. It also tells the context how
  // long the sources may gather.
  Uptime next(const State& state);

  // Until when messages may lie unread, as of the last `next`.
  Uptime messages_awaited_at() const { return messages_awaited_at_; }

  // Plans the next period. Gives by how much that is longer than usual, for the batch to say.
  Duration on_cut(Cut cut);
  void on_all_acked(bool just_now);
  void on_awaited() { read_at_ = context_.now.steady; }
  void on_opened() {
    cut_at_ = long_ago;
    timing_ = false;
  }

  // Cuts nothing for a while, but not more often than once in a grace.
  void fall_silent(Duration silence);
  void end_silence() { silent_until_ = long_ago; }
  Uptime silent_until() const { return silent_until_; }

 private:
  void stop_timing();
  bool spares_batches(const State& state) const;
  Duration unawaited_period(const State& state) const;
  Duration plan_period(const Cut& cut) const;
  Duration period(const State& state) const;
  Instant regular_target(const State& state) const;
  Uptime overdue_at(const State& state) const;
  Duration overdue_after_max() const;
  Uptime rested_at(const State& state) const;
  Uptime free_at(const State& state) const;
  Uptime records_awaited_at(const State& state) const;
  Uptime reachable_at(const State& state, Instant target) const;

  Context& context_;
  Uptime cut_at_ = long_ago;
  Uptime silent_until_ = long_ago;
  bool timing_ = false;  // The last batch, until its ack or the next.
  Duration usual_ack_time_{};
  std::optional<Duration> quickest_ack_time_;
  Uptime messages_awaited_at_ = long_ago;
  Uptime read_at_ = long_ago;
  Uptime told_in_time_at_ = long_ago;
  Duration behind_{};  // As in the last State.
  Duration planned_period_{};
  Duration rest_{};
  Duration shorter_by_{};                 // Than the unawaited period, until the next batch.
  Instant pictured_ = beginning_of_time;  // The last awaited instant that could be sealed,
  Duration seal_delay_{};                 // and about the least time that such have taken.
  Duration next_seal_delay_ = Duration::max();
  unsigned pictures_ = 0;
};

}  // namespace freezeframe::gateway
