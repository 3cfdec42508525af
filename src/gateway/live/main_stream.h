// A gateway's hold on its slot in one group: one stream after another, or none while it is idle.
#pragma once

#include "gateway/context.h"
#include "stream/stream_writer.h"

namespace freezeframe::gateway {

class MainStream {
 public:
  // What a message has changed. The writer's state says whether the stream has ended as well.
  struct News {
    bool config = false;
    bool opened = false;
  };

  MainStream(Context& context, GroupId group) : context_(context), group_(group) {}

  // Asks for a stream, or changes the request under way. `patience` is a standby's, and `side`
  // names the side stream that is to open in the same term.
  void start(std::vector<SensorId> claims, Duration patience, Nonce side);
  Uptime may_start_at() const { return start_at_; }

  // No replica has answered, and the catalogue has since named one that is not being asked.
  bool asks_the_wrong_nodes() const;

  News on_message(NodeId from, const GroupMessage& message);

  // Tells the writer when its nodes were last heard, about any group. Call it in each turn.
  void pass_on_hearing();

  // Has the writer tell the group since when a named gateway listens. Call it in each turn.
  void pass_on_listening();

  // True once, when the nodes have shown that the open stream told that by a slow clock. Only the
  // next stream can then tell the group of the time in which nobody listened.
  bool has_hidden_an_absence();

  // Closes the open stream once all is acked.
  void finish(std::vector<SensorId> still_absent);

  // The next stream is to take this one's place, with no break in which the frontier could pass.
  // Call `on_closed` next.
  void leave(std::vector<SensorId> still_absent = {}) {
    closing_ = true;
    still_absent_ = std::move(still_absent);
  }

  // For this stream and all later ones, as in `StreamWriter`.
  void set_past_arrivals(Instant instant);

  // Whether the open stream has any sensor; and whether another writer's holds the frontier too.
  bool has_claims() const;
  bool has_company() const;

  // Whether the open stream's claim of the sensor ended an absence. Only a script is told.
  bool found_absent(SensorId sensor) const;

  // Whether the sensor, which has no record past `latest`, is absent until its next.
  bool awaits_record(SensorId sensor, Instant latest) const;

  // A script's claim is on its way, so it cannot yet say which sensors it leaves absent.
  bool may_be_ending_an_absence() const;

  // Each of these leaves no writer.
  void on_closed();
  void on_refused(bool try_again_at_once);
  void abandon();

  // Null unless a stream is open, or has been asked for.
  StreamWriter* writer() { return writer_ ? &*writer_ : nullptr; }
  const StreamWriter* writer() const { return writer_ ? &*writer_ : nullptr; }

  bool opened() const { return opened_; }
  bool closing() const { return closing_; }
  bool is_open() const { return opened_ && !closing_; }

  // Whether another gateway writes in this slot.
  bool standing_by() const;

  // As last heard of, with those that the catalogue names.
  Nodes replicas() const;
  Uptime asked_at() const { return asked_at_; }
  Duration lateness() const;

  // How long one of a pair should wait before it takes the group back, for having lost it often.
  Duration back_off() const;

  std::optional<Error> trouble() const;
  const std::optional<Error>& fatal() const { return fatal_; }

 private:
  std::optional<Duration> silence_before_opening(const Stream* latest) const;
  void rank_this_run();
  Uptime listens_since() const;
  bool has_a_successor() const;
  void note_fatal();

  Context& context_;
  const GroupId group_;
  std::optional<StreamWriter> writer_;
  Instant past_arrivals_ = beginning_of_time;
  bool opened_ = false;
  bool closing_ = false;
  std::vector<SensorId> still_absent_;  // Of the stream that it has left.
  Nodes replicas_;
  Nonce nonce_{};
  StreamId last_stream_{};
  Term term_seen_;
  Uptime asked_at_;  // For the latest stream.
  Uptime start_at_ = long_ago;
  Uptime lost_at_ = long_ago;               // When a stream last closed against its will.
  Duration back_off_{};                     // As of then.
  Instant told_unconfirmed_ = end_of_time;  // The earliest `listens_since` by such a clock.
  std::optional<Error> trouble_;
  std::optional<Error> fatal_;
};

}  // namespace freezeframe::gateway
