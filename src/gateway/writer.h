// What a gateway does in one group, whatever its dataset: it opens one stream after another, takes
// sensors on, reports the verdicts of acked batches, and answers for its records as causes.
#pragma once

#include "gateway/live/key_lookup.h"
#include "gateway/live/questions.h"

namespace freezeframe::gateway {

class Writer {
 public:
  // Of records with no verdict, in memory.
  struct Memory {
    std::size_t live = 0;  // The sources are held back if this is too much.
    std::size_t late = 0;
    std::size_t standby = 0;
    std::size_t behind_gaps = 0;  // Only more input frees this.

    Memory& operator+=(const Memory& other);
  };

  virtual ~Writer() = default;

  // Gives the sensor's index.
  virtual std::uint32_t add(const Sensor& sensor, SensorState::Presence presence);

  virtual void on_message(NodeId from, const GroupMessage& message);
  virtual void on_message(NodeId from, GroupId group, const KeyMessage& message);

  // A turn first judges what no longer has to wait, in every group, and then sends.
  virtual Uptime judge(bool cause_news) = 0;
  virtual Uptime on_turn(bool any_guarded) = 0;

  // What waits must be judged afresh, as when the clock has been moved.
  void reconsider() { key_lookup_.restart(); }

  // Opens a stream even with nothing to send; or closes it for good once all is acked.
  void wake() { active_at_ = context_.now.steady; }
  void finish() { finishing_ = true; }

  void stay_awake() {
    if (!is_idle()) wake();
  }

  // Meanwhile its records wait in the backlog, since a batch cannot be taken back.
  void doubt_names(bool doubts) {
    doubts_names_ = doubts;
    flowing_ = flowing_ && !doubts;
  }
  void stop_flowing() { flowing_ = false; }  // Until the next turn that may judge.
  bool doubts_names() const { return doubts_names_; }

  // The sensor is claimed again, if it was denied and that has run out.
  void review_denial(std::uint32_t index) { group_.claims.is_denied(index); }

  // Whether this script found the sensor's gateway away, and has saved no record of it since; and
  // what its stream is to say of one that is expected.
  bool is_still_absent(std::uint32_t index) const;
  void expect_absent(std::uint32_t index, bool absent);

  // Refuses all that has no verdict, and whatever comes later.
  virtual void stop(const std::string& why);

  GroupId group() const { return group_.id; }
  Sensors& sensors() { return group_.sensors; }
  const Sensors& sensors() const { return group_.sensors; }
  const MainStream& stream() const { return group_.stream; }
  const Claims& claims() const { return group_.claims; }
  const Outbox& drafts() const { return group_.drafts; }
  bool writing() const { return stream().is_open() && group_.claims.unsettled().empty(); }
  bool waits_for_storage() const;  // For longer than it would if nothing were wrong.
  Uptime acked_at() const { return acked_at_; }
  bool closed() const { return stream().writer() == nullptr && group_.side.closed(); }

  // Base times of effects elsewhere: the oldest that waits for the sources to be read; and the
  // youngest for which a full buffer may take more. An older one here would make room by itself.
  Instant input_wanted_for() const {
    return group_.backlog.empty() ? questions_.input_wanted_for() : end_of_time;
  }
  Instant reads_on_for() const;
  virtual Memory memory() const;
  virtual Uptime oldest_pending() const;
  Uptime oldest_waiting() const { return group_.waiting.oldest(); }

 protected:
  Writer(Context& context, Causes& causes, GroupId group, bool times_are_fixed);

  // Sends the open draft with no new seal.
  virtual void cut() = 0;
  virtual void start_stream() { group_.stream.start(group_.claims.to_open_with(), {}, {}); }
  virtual void on_config() {}
  virtual void on_opened(const StreamWriter& writer);
  virtual void on_closed();
  virtual void load(std::uint32_t index, const SensorTail* tail);

  // True if acked drafts are worth keeping a while.
  virtual bool on_acked(const Batch& /*batch*/) { return false; }

  // `blocked_bytes` wait for causes or look-ups.
  bool may_judge(std::size_t blocked_bytes) const;
  void put_waiting_back();
  void take_acks();
  bool is_quiet() const;

  void note_activity();
  bool is_idle() const;
  Uptime idle_at() const;
  void start_or_end_stream(bool wanted);
  std::vector<SensorId> take_still_absent();
  Uptime next_start() const;
  Uptime tend_claims();

  Context& context_;
  Causes& causes_;
  bool touched_ = false;  // A record was offered in this turn.
  bool flowing_ = false;  // Records are judged as they come, and do not wait in the backlog.
  bool loaded_ = false;   // The open stream has the tails of the sensors that it began with.
  bool finishing_ = false;
  GroupState group_;
  KeyLookup key_lookup_;
  Questions questions_;

 private:
  bool has_room_in_lines(std::size_t blocked_bytes) const;
  void ask_for_stream();
  void on_tails(const Tails& tails);

  bool doubts_names_ = false;
  Uptime active_at_;
  Uptime acked_at_ = long_ago;
};

}  // namespace freezeframe::gateway
