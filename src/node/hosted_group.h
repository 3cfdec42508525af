// One group on one node: its store, its replica and its services, and starting them afresh after
// the disk has failed (S2).
#pragma once

#include "group/replica.h"
#include "node/lag_log.h"
#include "node/node.h"
#include "node/rest.h"

namespace freezeframe {

// The group's folder in the node's data directory.
std::string folder_of(GroupId group);
std::optional<GroupId> group_in(const std::string& folder);

// With the folder's name, a file which says that the group was dropped, and may give its life.
constexpr std::string_view dropped_suffix = ".dropped";

// With the folder's name and a number: where data of another life, or branch, is set aside.
constexpr std::string_view former_infix = ".former-";
std::string former_folder(GroupId group, CopyNumber number);

// Tells a reader to ask another replica, so that it need not wait to find out.
void refuse_if_read(const Node::Host& host, Peer from, const Message& message,
                    const ReplicaStatus& status);

class HostedGroup final : private Store::Listener {
 public:
  // Opens the store, which blocks. If that fails, it is tried again later.
  HostedGroup(Node::Host& host, GroupId group, bool dropped, std::function<void()> on_job_done,
              Now now);
  ~HostedGroup() override;

  // Any other message must go no further. A client is told why.
  bool admits(Peer from, const Message& message, Now now);
  void on_group_message(Peer from, GroupMessage&& message, Now now);
  void on_message(Peer from, Message&& message, Now now);  // Of the other families.
  void on_disconnect(Peer peer, Now now);
  Uptime on_turn(Now now);
  void take_leave(Now now);

  // For the directory's service, which is a writer and an operator as well.
  void overhear(NodeId from, GroupId group, const GroupMessage& message, Now now);

  // As in a DirectoryService. Null unless it is the directory's.
  CatalogPtr settled_catalog() const;

  // I9. Of the directory's group: what it can tell a replica of `group` that canvasses.
  void answer_canvass(GroupId group, CanvassAnswer& answer) const;

  ReplicaStatus status(Now now) const;

  const LagLog& lag() const { return lag_; }

  bool is_dropped() const { return dropped_; }

  // It has had a term here, or its files cannot be read to tell.
  bool was_used() const;

  // It has no config, or only one of another life.
  bool lacks(Life life) const;

  // It takes itself for a replica, or has left and not yet handed over.
  bool keeps_a_copy() const;

  // It is a finished archive, or has nothing here. Then it needs a turn only when one is due, and
  // after a message or a job.
  bool may_rest() const;
  bool resting(Now now) const { return may_rest() && rest_.resting(now); }
  bool is_well() const;  // Of one that may rest: it has caught up, and has no damage.
  void wake(Now now);
  void greet_peers() const;

  // Null while the store is closed.
  protocol::Replica* replica();
  History* history();

 private:
  struct Parts;

  // The node's workers, which also tell it that this group needs a turn.
  class NotifyingWorkers final : public Workers {
   public:
    NotifyingWorkers(Workers& workers, std::function<void()> on_job_done);
    void run(Lane lane, std::function<void()> job, std::function<void()> done) override;
    void share(std::size_t count, const std::function<void(std::size_t)>& work) override;

   private:
    Workers& workers_;
    std::shared_ptr<std::function<void()>> on_job_done_;
  };

  enum class Phase {
    running,
    failed,    // Waiting to try the disk. If it is only full, reads go on meanwhile.
    probing,   // A job is trying it.
    writable,  // The probe succeeded.
    closing,   // The store is gone, but its jobs may still be touching its files.
    closed,
    deleted,  // It was dropped, and its files are gone.
  };

  void on_synced() override { synced_ = true; }  // The turn that follows looks at the store.
  void on_failed(const Error& error) override;

  void forget_an_ended_vacancy();
  void answer_as_dropped(Peer from, const GroupMessage& message) const;
  void refuse_stranger(Peer from, const Message& message) const;
  void forget_drop();
  void delete_files(Now now);
  void set_aside();
  void open(Now now);
  Result<protocol::CrashNote> take_crash_note();
  bool put_crash_note(const protocol::CrashNote& note) const;
  void keep_crash_note(Now now);
  void close();
  void probe(Now now);
  Uptime run_parts(Now now);
  void search_for_records();
  void on_search(Peer from, const RecordSearch& search);
  void after(Lane lane, std::function<void()> job, std::function<void()> done);

  Node::Host& host_;
  GroupId group_;
  bool dropped_;
  NotifyingWorkers workers_;
  Rest rest_;
  LagLog lag_;
  bool synced_ = false;              // Since the last turn.
  bool noted_ = false;               // The crash note has all that is synced.
  Uptime note_again_at_ = long_ago;  // Set while there is no room for it.
  std::unique_ptr<Parts> parts_;
  Phase phase_ = Phase::closed;
  Error failure_;
  Life life_{};                       // As last known, for while there is no replica.
  bool outlived_ = false;             // Set until its folder has been set aside.
  std::optional<Pledges> pledges_;    // Of the last replica, if its store failed.
  std::optional<Config> retired_by_;  // Set until the files are wiped and the store reopened.
  Uptime probe_at_ = long_ago;
  std::optional<VacantPlace> vacancy_;
  Uptime told_of_vacancy_at_ = long_ago;
  bool vacancy_was_filled_ = false;
  std::shared_ptr<void> alive_ = std::make_shared<char>();
};

}  // namespace freezeframe
