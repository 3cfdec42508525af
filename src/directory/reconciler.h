// Keeps the groups as the catalogue says, and the catalogue as the groups are. It makes new groups,
// hands out settings, finishes archives, deletes dropped groups, replaces replicas that stay
// dead, and moves those that are too close together.
#pragma once

#include "base/host.h"
#include "directory/edit.h"
#include "directory/listings.h"
#include "directory/losses.h"
#include "directory/lost_moves.h"
#include "directory/replacements.h"
#include "directory/spreading.h"
#include "directory/vacancy.h"

namespace freezeframe::directory {

// The group's entry with the roster of `config`, if that is news.
std::optional<Group> with_roster_of(const Config& config, Group group);

// It keeps nothing that it cannot learn again, so whatever one writer began, the next completes.
class Reconciler {
 public:
  explicit Reconciler(Network& network) : network_(network) {}

  void on_status(NodeId from, GroupId group, const ReplicaStatus& status, Now now);
  void ask_soon(GroupId group);
  void on_listing_wanted(NodeId from, GroupId group);

  // `catalog` has just taken `entry`: looks soon at the groups that this concerns.
  void notice(const Entry& entry, const Catalog& catalog);

  // Give it one that has had the entries of earlier writers, before any call but `on_status`.
  void recall(const Losses& earlier) { losses_.recall(earlier); }

  const Losses& losses() const { return losses_; }
  const LabelLosses& label_losses() const { return label_losses_; }

  // The latest instant that its groups are known to have passed, for a live dataset.
  Instant passed_by(const std::string& dataset, const Catalog& catalog) const;

  std::optional<Sighting> sighting_of(GroupId group) const;  // S7

  Uptime due() const { return due_; }

  // Why a dead replica is not being replaced, and why a drain stands still.
  std::vector<std::string> troubles(Now now) const;

  // Sends the requests that are due, and returns the edits that the answers so far call for.
  // All of `catalog` must be saved. `own` is the directory's config.
  Edits tend(const Catalog& catalog, const Config& own, Now now);

 private:
  // The outcome of a step that the reconciler keeps trying. Whatever its code, an error holds up
  // only that step: nothing is given up for it, and the next review tries again.
  class LastError {
   public:
    // Gives the step's value, or an empty one.
    template <class T>
    T note(Result<T> outcome, Now now) {
      since_ = outcome ? never : std::min(since_, now.steady);
      if (!outcome) message_ = outcome.error().message;
      return std::move(outcome).value_or(T());
    }
    bool has_lasted(Now now) const;
    const std::string& message() const { return message_; }

   private:
    std::string message_;
    Uptime since_ = never;
  };

  struct Watch {
    GroupStatus status;                     // Of the replicas that have answered lately.
    std::map<NodeId, Duration> silent_for;  // Since each last answered.
    std::map<NodeId, Duration> dead_for;    // Since each last answered with a working disk.
    // A replica that is about to be replaced, and for how long it has been asked since.
    std::optional<std::pair<NodeId, Duration>> last_call;
    std::optional<NodeId> joining;
    std::optional<Vacancy> vacancy;
    std::set<NodeId> seen_alive;          // By this writer. It takes the others' word for the rest.
    std::optional<VacantPlace> recalled;  // By one of those, from an earlier writer.
    Sighting seen;
    Duration unreached_for{};  // That one answers, but has not heard of the group from its peers.
    std::optional<Instant> listed_at;  // A bound of its anchors, once they list this group.
    std::optional<Config> elsewhere;   // Of a replica on a node that the catalogue lacks.
    Uptime seek_at = never;            // When to ask every node for such a one.
    Duration seek_interval{};
    // Its frontier, and when that was first heard.
    std::pair<Instant, Uptime> passed{beginning_of_time, long_ago};
    LastError replacing;
    Life life{};
    GroupId anchor = directory_group;  // Of its dataset.
    Uptime asked_at = long_ago;
    Uptime ask_at = long_ago;
    Duration interval{};  // Planned between the last round of asking and the next.
    bool hastened = false;
    bool news = false;
  };

  // The two least frontiers among a dataset's groups.
  struct Laggards {
    GroupId last{};
    Instant least = end_of_time;
    Instant second = end_of_time;
    Uptime until = long_ago;
  };

  void wake(const Catalog& catalog, Now now);
  void tend_group(const Catalog& catalog, const Group& group, Edits& edits, Now now);
  std::optional<Group> review_roster(const Catalog& catalog, const Group& group, Watch& watch,
                                     Now now);
  Edits review(const Catalog& catalog, const Group& group, Watch& watch, Now now);
  Edits review_losses(const Catalog& catalog, const Group& group, const Watch& watch);
  Edits review_labels(const Dataset& dataset, GroupId group);
  Edits review_lost_labels(const Catalog& catalog, const Dataset& dataset, GroupId group, Now now);
  bool has_joined(const Dataset& dataset, const Group& group, Watch& watch);
  Edits review_dataset(const Catalog& catalog, const Dataset& dataset);
  Result<std::optional<Group>> replace_the_dead(const Catalog& catalog, const Group& group,
                                                Watch& watch, Now now);
  std::optional<Group> replace_the_limping(const Catalog& catalog, const Group& group, Watch& watch,
                                           Now now);
  static void catch_up_with_earlier_writers(const Group& group, Watch& watch, Now now);
  static std::optional<Group> review_vacancy(const Catalog& catalog, const Group& group,
                                             Watch& watch, Now now);
  static bool has_lost_its_vote(const Catalog& catalog, const Group& group, const Watch& watch,
                                NodeId node);
  Result<NodeId> choose_joiner(const Catalog& catalog, const Group& group, NodeId dead, Now now);
  Edits review_spread(const Catalog& catalog, Now now);
  std::optional<std::uint64_t> size_if_idle(const Catalog& catalog, const Group& group) const;
  static Uptime rests_until(const Catalog& catalog, const Group& group, const Watch& watch);
  GroupMessage next_request(const Catalog& catalog, const Group& group, const Watch& watch) const;
  void ask(const Catalog& catalog, const Group& group, Watch& watch, Now now);
  void seek_lost_group(const Catalog& catalog, const Dataset& dataset);
  void seek_replicas(const Catalog& catalog, const Group& group, Watch& watch, Now now);
  void hasten(GroupId group);
  void send_placements(const Catalog& catalog, const Config& own, Now now);
  Instant stable_beside(const Dataset& dataset, GroupId group, Now now);
  std::optional<Instant> time_beside(const Dataset& dataset, GroupId group, Now now) const;
  void send_drops(const Catalog& catalog, Now now);

  Network& network_;
  FeatureLevel level_{};  // Of the directory's own group.
  Losses losses_;
  LostMoves lost_moves_;
  LabelLosses label_losses_;
  std::set<std::pair<GroupId, NodeId>> unlisted_;  // Replicas that have asked, of no known group.
  Listings listings_;
  NodeWatch nodes_;
  Spreader spreader_;
  std::map<GroupId, Watch> watches_;
  // Only these groups are looked at, so that a thousand archives do not slow each turn.
  std::set<GroupId> awake_;
  std::set<std::pair<Uptime, GroupId>> alarms_;  // When each of the others is to be asked.
  GroupId resume_at_{};                          // Where the last turn ran out of time.
  std::size_t work_ = 0;                         // Done in this turn, counted in looks at a group.
  bool catalog_changed_ = true;
  std::optional<ReplacementPlanner> planner_;
  Uptime planner_until_ = long_ago;
  std::map<std::string, Laggards> laggards_;  // By dataset.
  Uptime due_ = long_ago;
  std::set<NodeId> failed_to_join_;
  Uptime ask_nodes_at_ = long_ago;
  Uptime next_limping_at_ = long_ago;
  Uptime spread_at_ = long_ago;
  LastError draining_;
  std::set<GroupId> spreading_;  // When the step of one ends, the next may begin at once.
  std::set<std::pair<GroupId, NodeId>> deleted_;  // Replicas of dropped groups that have said so.
  Uptime seek_at_ = long_ago;
  Uptime drop_at_ = long_ago;
  Uptime place_at_ = long_ago;
};

}  // namespace freezeframe::directory
