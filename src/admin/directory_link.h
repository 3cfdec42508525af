// Single blocking round trips to the directory and to replicas, on an event loop of their own.
#pragma once

#include <mutex>

#include "admin/moves_poll.h"
#include "directory/directory_client.h"
#include "directory/health.h"
#include "runtime/event_loop.h"

namespace freezeframe {

// Thread-safe. Round trips take turns.
class DirectoryLink final : private Machine {
 public:
  DirectoryLink(ClusterFile cluster, std::unique_ptr<EventLoop> loop);
  ~DirectoryLink() override;

  const ClusterFile& cluster() const { return cluster_; }
  Now now() const { return loop_->now(); }

  // `unavailable` unless the writer was reached. The catalogue may have grown all the same.
  // Unless it `is_hurried`, it takes longer for as long as entries keep coming.
  Result<> refresh(Duration wait, bool is_hurried = false);
  Result<DirectoryMessage::Body> ask(DirectoryMessage::Body request, Duration wait);
  bool request_was_sent() const { return request_was_sent_; }  // That of the last `ask`.

  // As `ask`, but it never gives up. It calls `on_slow` once it has waited for `wait`.
  DirectoryMessage::Body insist(DirectoryMessage::Body request, Duration wait,
                                const std::function<void()>& on_slow);
  ClusterStatus poll(const std::map<GroupId, Nodes>& replicas, const GroupMessage& request,
                     Duration wait);
  std::optional<NotedMoves> poll_moves(const Group& group, std::span<const SensorId> sensors,
                                       Duration wait);
  std::optional<int> process_of(NodeId node);

  // By what has been fetched, published or not.
  std::optional<GroupId> group_of(const std::string& dataset, const std::string& sensor);

  // From when it has been seen, no catalogue that lacks this very dataset is published.
  void follow(std::string dataset) { followed_ = std::move(dataset); }
  std::optional<AskChange::Followed> followed() const;  // Empty until it has been seen.
  Result<> check_not_dropped() const;

  // From now on, each wait is longer by the round trips that it needs. Call it first.
  void allow_for_distance() { allows_for_distance_ = true; }

  // As in a DirectoryClient.
  void go_by(std::shared_ptr<const directory::Wishes> wishes);
  void keep(directory::Follower::Keeps keeps);
  directory::KeptLog kept();
  bool recall(const directory::KeptLog& log);

  // Lets `cached` see what has been fetched, unless a first fetch has stopped part-way.
  CatalogPtr publish();
  CatalogPtr cached() const;
  bool stale() const { return stale_; }

  // What a call says that got no answer in that time.
  Error silence(Duration wait) const;

  // The refusal behind a silence, if there was one, or else `error`.
  Error explain(Error error) const { return loop_->explain(std::move(error)); }

 private:
  // What the loop is doing for the thread that waits.
  struct Errand {
    Machine* machine = nullptr;
    std::function<bool()> done;
    Uptime deadline;
    bool waits = false;  // Then it has the allowance too.
    std::promise<bool> outcome;
  };

  bool run(Machine& machine, const std::function<void(Now)>& start, std::function<bool()> done,
           Duration wait);
  Result<> run_client(const std::function<void(Now)>& start, Duration wait);

  void time_answer(const Message& message, Now now);
  Duration allowance() const;

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override;
  Uptime on_turn(Now now) override;

  // Reading a large catalogue at real-time priority would hold up batches on the same core.
  bool on_live_path() const override { return false; }

  ClusterFile cluster_;
  std::unique_ptr<EventLoop> loop_;
  std::mutex turn_;
  directory::DirectoryClient
      client_;  // The loop's during an errand, and otherwise the holder's of `turn_`.
  std::optional<Errand> errand_;
  bool allows_for_distance_ = false;
  std::atomic<bool> is_hurried_ = false;                    // Of the errand.
  std::optional<std::pair<RequestId, Uptime>> unanswered_;  // The loop's, as are the next two.
  std::optional<Duration> last_round_trip_;
  Duration round_trip_{};  // The shorter of the last two.
  std::atomic<bool> stale_ = false;
  std::atomic<bool> request_was_sent_ = false;
  std::string followed_;
  std::atomic<bool> dropped_ = false;
  mutable std::mutex cached_mutex_;
  CatalogPtr cached_ = std::make_shared<Catalog>();
};

}  // namespace freezeframe
