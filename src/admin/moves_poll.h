// One round of asking a group for the last move that it has noted of each of some sensors.
#pragma once

#include <map>
#include <set>

#include "base/host.h"
#include "directory/timing.h"
#include "wire/message.h"

namespace freezeframe {

using NotedMoves = std::map<SensorId, SensorNote::Move>;

class MovesPoll final : public Machine {
 public:
  MovesPoll(Network& network, GroupId group, Nodes replicas, AskTails ask)
      : network_(network), group_(group), replicas_(std::move(replicas)), ask_(std::move(ask)) {}

  // One replica alone may be behind.
  bool done() const { return 2 * answered_.size() > replicas_.size(); }

  // The latest that any has shown.
  const NotedMoves& moves() const { return moves_; }

  void on_message(Peer from, Message&& message, Now /*now*/) override {
    auto* tails = std::get_if<Tails>(std::get_if<KeyMessage>(&message.body));
    if (tails == nullptr || tails->request != ask_.request) return;
    answered_.insert(from);
    for (const SensorTail& tail : tails->tails) {
      if (!tail.move) continue;
      SensorNote::Move& latest = moves_.try_emplace(tail.sensor, *tail.move).first->second;
      if (tail.move->after > latest.after) latest = *tail.move;
    }
  }

  void on_disconnect(Peer /*peer*/, Now /*now*/) override {}

  Uptime on_turn(Now now) override {
    if (now.steady >= ask_at_) {
      for (const NodeId node : replicas_) network_.send(peer_of(node), {group_, KeyMessage{ask_}});
      ask_at_ = now.steady + directory::timing::repeat_every;
    }
    return ask_at_;
  }

 private:
  Network& network_;
  GroupId group_;
  Nodes replicas_;
  AskTails ask_;
  std::set<Peer> answered_;
  NotedMoves moves_;
  Uptime ask_at_ = long_ago;
};

}  // namespace freezeframe
