// The gateways whose effects wait for records of this outlet. They are told at the ack, which is
// sooner than any replica knows of the delivery, and costs no search of its log.
#pragma once

#include "gateway/sensors.h"

namespace freezeframe::gateway {

class Askers {
 public:
  Askers(Context& context, GroupId group, Sensors& sensors, const Drafts& drafts)
      : context_(context), group_(group), sensors_(sensors), drafts_(drafts) {}

  void add(NodeId via, const AskWriter& ask);

  // Call it in each turn, after the records have been judged. A cause that is missing from
  // before `overdue` is given up for lost, so that its effect need not hold a seal for long.
  void review(Instant overdue);

  // Whether one of them waits for the open draft.
  bool want_a_batch() const;

  // What the stream had not acked will be judged again, perhaps otherwise.
  void on_closed();

 private:
  struct Question {
    NodeId via{};
    Peer asker{};
    Uptime asked_at;
    CauseNews::Delivered answer;
    std::optional<std::uint64_t> batch;  // Until it has one, `answer` has only the key.
    bool out_of_reach = false;
  };

  bool locate(Question& question);
  bool is_lost(const Key& key, Instant overdue);

  Context& context_;
  const GroupId group_;
  Sensors& sensors_;
  const Drafts& drafts_;
  std::vector<Question> questions_;
};

}  // namespace freezeframe::gateway
