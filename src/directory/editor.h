// The directory's writer, from its takeover of the slot until it loses it.
#pragma once

#include <deque>

#include "directory/entry_log.h"
#include "directory/reconciler.h"
#include "directory/replay.h"
#include "stream/stream_writer.h"

namespace freezeframe::directory {

// It decides each change against a catalogue that includes its own unacked entries, and answers
// only after a batch is acked. That holds for refusals too, since a writer that has been replaced
// cannot tell otherwise.
class Editor {
 public:
  // It brings `replay` up to date, and then adds its own entries to it as it sends them.
  Editor(NodeId node, Network& network, EntryLog& log, Replay& replay, const Nodes& roster,
         std::uint64_t seed);

  // Dropped if too many wait; the client repeats it.
  void submit(Peer from, RequestId id, AskChange asked);

  void on_group_message(NodeId from, GroupId group, const GroupMessage& message, Now now);
  Uptime on_turn(Now now);

  bool has_slot() const { return writer_.state() == StreamWriter::State::open; }

  // It has the slot, and the log has every entry of the writers before it.
  bool in_charge() const;
  bool deposed() const;

  // Otherwise `replay` has entries that may never be delivered.
  bool is_settled() const;

  Nodes nodes_unless_forced(GroupId group) const;  // As in a DirectoryService.

  std::optional<Sighting> sighting_of(GroupId group) const {
    return reconciler_.sighting_of(group);
  }

  std::vector<std::string> troubles(Now now) const { return reconciler_.troubles(now); }

 private:
  struct Request {
    Peer from{};
    RequestId id{};
    AskChange asked;
    Uptime waits_until = never;
    // The groups that must be at work for it, each with the replicas that have since shown so.
    std::map<GroupId, std::set<NodeId>> tied;

    std::optional<GroupId> silent_group() const;
  };

  struct Reply {
    std::uint64_t batch = 0;  // Sent once this is acked.
    Peer to{};
    RequestId id{};
    std::optional<Error> error;
    Changed::Trace trace{};
  };

  std::deque<Request>::iterator next_request(Now now);
  Result<> may_give_ids(const Change& change) const;
  bool serve(Request& request, Now now);  // False if it must first wait for groups.
  Result<> make_change(Request& request, Now now);
  Result<> check_tied_groups(Request& request, const Edits& edits);
  Result<> write(const Entry& entry, Now now);
  void answer_acked();

  NodeId node_;
  Network& network_;
  EntryLog& log_;
  StreamWriter writer_;
  Reconciler reconciler_;
  Replay& replay_;
  const Catalog& catalog_ = replay_.catalog;
  bool has_recalled_ = false;
  std::deque<Request> requests_;
  std::deque<Reply> replies_;
};

}  // namespace freezeframe::directory
