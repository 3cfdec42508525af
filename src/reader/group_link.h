// What a reader has learned about one group, and keeps from one read to the next.
#pragma once

#include <deque>
#include <variant>

#include "reader/proxies.h"
#include "reader/question.h"

namespace freezeframe::reads {

class GroupLink {
 public:
  // `spread` picks the first favourite, so that readers share the replicas out.
  GroupLink(GroupId group, std::uint64_t spread) : group_(group), spread_(spread) {}

  // Takes the catalogue's roster if that has changed since it was last given.
  void hint(const Nodes& roster);
  void learn(NodeId from, const ReadReply& reply, Now now);

  const Nodes& roster() const { return roster_; }
  const Nodes& replicas() const { return replicas_; }  // Also a newcomer, during a replacement.
  const RowTable& rows() const { return rows_; }

  ProxyToken token() const { return ProxyToken{spread_}; }
  Proxies& proxies() { return proxies_; }

  // The instant up to which all members of an epoch of `term` are known to hold everything.
  Instant stable(const Term& term) const {
    return std::max(rows_.stable(term), proxies_.stable(term));
  }

  // W3. Whether a majority has shown that sum of an instant in that term.
  bool is_agreed(const Term& term, RunningSum sum) const;

  // Some replica's frontier has been here.
  Instant frontier() const { return frontier_; }

  // Whether the latest epoch that was heard of waits for this replica's row.
  bool is_member(NodeId node) const;

  // Whether its row can help to make an instant stable, as a learner's can by D8, or by V5 if it is
  // known to be running.
  bool row_counts(NodeId node) const;

  // The replica to ask first: the last that gave an answer, as long as it is a member.
  NodeId favourite() const;
  void favour(NodeId node) { favourite_ = node; }

  // How long a replica may take over a first reply before another is asked as well.
  Duration hedge_delay() const;
  void note_round_trip(Duration taken);

  // Whether a second request takes so long that a live read should have two replicas send the data.
  bool is_far() const;
  // These time the round trip: of V5, or of a request for data that the first source is late with.
  void note_wanted(const Epoch& epoch, Now now);
  void note_asked_again(ReadId read, NodeId node, Now now);
  void doubt_distance();

  // Whether so many read the group that a live read should ask only one replica.
  bool is_crowded(Now now) const { return now.steady < crowded_until_; }

  // The replica to ask then. While one has room, all readers choose the same, the group's front.
  NodeId crowds_choice(Now now) const;
  void note_crowds_answer(NodeId asked, NodeId winner, Now now);

  // How long after its instant a live answer has nearly always come.
  Duration usual_lag() const { return usual_lag_; }
  void note_lag(Duration lag);

  // Extra time before any hedge. If what is slow is the reader's own link, a hedge only adds to the
  // queue, and the first replica still wins. So each such win lengthens it, and others shorten it.
  Duration leeway() const { return leeway_; }
  void note_wasted_hedge(Duration leeway_given);
  void note_no_wasted_hedge();

  // When the replica's last answer came, if that was to an earlier read. This one's is then more
  // likely queued behind it than lost.
  Uptime answered_earlier(NodeId node, ReadId read) const;

  // For how long a request that is sent now should subscribe to the replica's rows.
  Duration subscribe(NodeId node, Now now);

  // Whether its rows are coming unasked, and will for a while yet, so that it needs no request.
  bool sends_news(NodeId node, Now now) const;

 private:
  struct Subscription {
    NodeId node{};
    Uptime renewed_at;
    Uptime heard_at = long_ago;
  };

  struct LastAnswer {
    NodeId node{};
    ReadId read{};
    Uptime at;
  };

  // A row of an epoch, or one replica's data for a read.
  using Wanted = std::variant<Epoch, std::pair<ReadId, NodeId>>;

  struct Sums {
    NodeId node{};
    Term term;
    bool has_none = false;
    std::deque<RunningSum> latest;  // Newest first.
  };

  void note_sums(const Row& row, const std::optional<std::vector<RunningSum>>& sums);
  NodeId first_member_from(std::uint64_t position) const;
  void note_trip(NodeId from, const ReadReply& reply, Now now);
  void set_rosters(const Nodes& roster, const Nodes& next_roster);

  GroupId group_;
  std::uint64_t spread_;
  Nodes hinted_;
  Term term_;  // That the rosters are from.
  Nodes roster_;
  Nodes replicas_;
  Few<Sums, 3> sums_;
  RowTable rows_;
  Proxies proxies_;
  Instant frontier_ = beginning_of_time;
  std::optional<NodeId> favourite_;
  Duration round_trip_{};
  Wanted wanted_;
  Uptime wanted_at_ = never;  // Until that comes.
  int far_trips_ = 0;
  std::size_t part_size_ = 0;  // Of the latest live picture.
  Duration leeway_{};
  Duration usual_lag_{};
  Uptime crowded_until_ = long_ago;
  Uptime spread_until_ = long_ago;
  Duration front_avoided_for_{};
  boost::container::small_vector<LastAnswer, 4> last_answers_;
  boost::container::small_vector<Subscription, 4> subscriptions_;
};

}  // namespace freezeframe::reads
