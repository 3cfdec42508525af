// The client's side of the directory: it finds the writer, repeats requests, and keeps a catalogue.
#pragma once

#include <map>
#include <random>
#include <set>

#include "base/host.h"
#include "directory/follower.h"
#include "wire/message.h"

namespace freezeframe::directory {

// It does one thing at a time, and never gives up: the owner calls `cancel`.
class DirectoryClient final : public Machine {
 public:
  // `nodes` are all of the cluster's, by id. The directory begins on the first three.
  DirectoryClient(Network& network, std::vector<NodeId> nodes, std::uint64_t seed);

  // Fetches entries, or a snapshot, from whichever replica has them, until the writer has no more
  // and the catalogue has all that is wished for.
  void refresh(Now now);

  // Sends the writer a request. After a change, it refreshes too.
  void ask(DirectoryMessage::Body request, Now now);

  void cancel();
  bool busy() const { return refreshing_ || request_.has_value(); }

  // Until then entries are on their way, so the owner should not give up.
  Uptime fetching_until() const;

  // A replica has had more entries than this has fetched. So the catalogue may be of any age.
  bool lacks_entries() const { return catalog().version < offered_max_; }

  // That the answers to its latest question bear.
  RequestId id() const { return id_; }

  // The directory may have moved to nodes that were added.
  void set_nodes(std::vector<NodeId> nodes, Now now);

  // Of the last request, if it came.
  const std::optional<DirectoryMessage::Body>& answer() const { return answer_; }

  // Otherwise the last request can have no effect.
  bool request_was_sent() const { return copies_sent_ > 0; }

  // Set once an entry could not be read, as when a newer version wrote it; or once the directory
  // has turned out to be another than the one that gave the catalogue.
  const std::optional<Error>& trouble() const { return trouble_; }

  // It changes only while `busy`.
  const Catalog& catalog() const { return follower_.catalog(); }

  // These are as in a Follower. Call the first two before anything is fetched.
  void go_by(std::shared_ptr<const Wishes> wishes) { follower_.go_by(std::move(wishes)); }
  void keep(Follower::Keeps keeps) { follower_.keep(keeps); }
  const KeptLog& kept() const { return follower_.kept(); }
  bool recall(const KeptLog& log);

  // One that never changes.
  CatalogPtr snapshot() { return follower_.share(); }

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override;
  Uptime on_turn(Now now) override;

 private:
  // A snapshot that is on its way. It may outlast a refresh.
  struct Download {
    NodeId from{};
    AskSnapshot ask;  // For the next piece.
    SnapshotLoader loader;
    std::size_t asked_in_vain = 0;
  };

  void begin(Now now);
  void on_entries(NodeId from, const Entries& entries, Now now);
  void note_writer(NodeId from, const Entries& entries, Now now);
  Result<> fetch_from(NodeId from, const Entries& entries, Now now);
  Result<> take_piece(const SnapshotPiece& piece, Now now);
  void pull(NodeId from, AskEntries ask, Now now);
  void note_page(std::size_t size, Now now);
  bool is_final(Changed& answer, Now now);
  bool is_of_another_life(const Entries& entries) const;
  void give_up_on(NodeId replica, Now now);
  Nodes known_replicas() const;
  bool is_overdue(Now now) const;
  void survey(Now now);
  void send(NodeId to, DirectoryMessage::Body body);

  Network& network_;
  std::vector<NodeId> nodes_;
  std::mt19937_64 random_;
  Follower follower_;
  std::optional<Download> download_;
  std::size_t downloads_given_up_ = 0;  // In a row.
  bool has_seen_snapshots_ = false;
  std::optional<Error> trouble_;
  std::optional<NodeId> writer_;
  Uptime unanswered_since_ = never;  // By the writer.
  bool detours_ = false;  // It is reached by way of another replica, which `writer_` then names.

  RequestId id_{};
  std::uint64_t confirmed_ = 0;  // The version with this client's last change.
  bool refreshing_ = false;
  std::optional<DirectoryMessage::Body> request_;
  std::optional<DirectoryMessage::Body> answer_;
  std::size_t copies_sent_ = 0;
  std::optional<Changed> verdict_;  // It stands once the request has been withdrawn.
  Uptime send_at_ = never;          // The request, to the writer.
  Uptime pull_at_ = long_ago;       // Until then, a page is on its way.
  // The first version that each replica gave in this refresh, so that it ends though the log grows.
  std::map<NodeId, std::uint64_t> offered_;
  std::uint64_t offered_max_ = 0;
  Uptime page_asked_at_ = never;    // For the first time.
  Uptime page_came_at_ = long_ago;  // The last long one, in this refresh.
  Duration page_took_{};
  Uptime survey_at_ = never;  // Asks the known replicas who writes, and how much each has.
  Uptime sweep_at_ = never;   // Asks every node, in case those have all been replaced.
  Duration survey_interval_{};
  std::set<NodeId> unreachable_;
  bool swept_ = false;
  std::size_t guesses_ = 0;  // Nodes that it has asked while it had no catalogue.
};

}  // namespace freezeframe::directory
