// Gets one question answered by one group, whichever of its replicas are slow, behind or gone.
//
// A read of a live instant starts on the fast path. Each member is asked to reply with its row as
// soon as it holds the instant, and one of them with the data too. That data is accepted once the
// rows show that the term it was built in is stable at the instant (D4, D5). A reader with
// several reads for each batch subscribes to the rows, and then asks only for the data.
//
// If two replicas hold the instant and a member trails, those two are asked to adopt the view
// without it (V5). Their next rows end the wait, and one of them brings the data if that is
// missing. An asker that has their proxies does not wait for those rows (V7). If any two rows
// deliver (D8), nobody is evicted, and one of the two is only asked for the data. Where asking
// again takes long, two members send the data at once, so that any two replies have it.
//
// A group that has many live readers says so. Each of those then asks one replica alone for a final
// answer, and goes on as below if that takes longer than usual.
//
// Every other read, and a fast one that is held up, takes the plain path. One replica is asked for
// a final answer. If it has to wait, so does a second; and if it is silent, or its disk is slow,
// another is asked.
//
// The newest revision, and the late log as it is now, are of no instant, so a replica that is cut
// off would give an old one. All are asked, and the later of two answers stands: whatever was acked
// is held by one of any two. Further pages are asked of that one first, and a notice of late
// records names the sensors of both.
#pragma once

#include "reader/group_link.h"

namespace freezeframe::reads {

// How a busy reader saves messages on the fast path.
struct MessageSaving {
  Duration slack{};  // As in a Read.
  bool subscribes = false;
  bool spare = false;  // Another asks the same, and its answer is the one that is awaited.
  bool far = false;    // Whatever the link has measured.
};

class GroupRead {
 public:
  GroupRead(ReadId id, Question question, const ReadTerms& terms, GroupLink& link, Network& network,
            MessageSaving saving, Duration straggle, Now now);

  // The link has already learned from the reply.
  void on_reply(NodeId from, ReadReply&& reply, Now now);

  // The node has sent, unasked, a row with this seal. Returns whether this read was waiting for it.
  bool on_news(NodeId from, Instant sealed, Now now);

  // Returns whether this read was waiting for the node.
  bool on_disconnect(NodeId node);

  // Sends what is due. Call it at the start, after each event, and at `due`, until it gives the
  // outcome.
  std::optional<Result<Answer>> advance(Now now);
  Uptime due() const { return due_; }

  // What to say if the instant is not stable in time.
  Error unstable() const;

  GroupId group() const { return question_.group; }
  Instant at() const { return at_; }
  const ReadTerms& terms() const { return terms_; }
  bool is_fast() const { return fast_; }
  bool is_live() const { return fast_ || alone_; }

  // The replica of a crowded group that it has asked alone, while nothing else could end it.
  std::optional<NodeId> sole_source() const;

  // Whether it could finish at once, by leaving a member out (V7).
  bool lacks_only_a_member() const;

  // Until this is called, other groups keep its picture waiting, so it may as well wait too. Gives
  // the time by which to advance it.
  Uptime on_picture_ready(Now now);

  // The epoch that it asked for, unless it then gave up on the fast path.
  std::optional<Epoch> eviction() const { return fast_ ? wanted_ : std::nullopt; }
  bool asked_only_for_data() const { return fast_ && hedged_ && !wanted_; }
  bool evicted_by_proxy() const { return by_proxy_; }

 private:
  // What a replica is asked to send, and when: as soon as it holds the instant, or once it is
  // final.
  enum class Request : std::uint8_t { data_when_held, notice_when_held, final_data, final_notice };

  // This read's dealings with one replica.
  struct Leg {
    enum class State : std::uint8_t { idle, asked, parked, working, replied, refused, cut_off };

    NodeId node{};
    State state = State::idle;
    Request request = Request::final_data;
    Uptime silent_since = never;  // The first request that it has not replied to.
    Uptime repeat_at = never;
    Duration backoff{};
    bool repeated = false;
    std::uint32_t sends = 0;
    std::uint32_t last_in_earnest = 0;  // The last of those that was no mere reminder.
    bool has_lost_answer = false;
    bool alone = false;            // As in a Read. It is silent only once its answer is due.
    std::optional<Error> refusal;  // Stands until it replies otherwise.
    Uptime working_since = never;  // Likewise.
    std::optional<std::uint64_t> progress;
    Uptime stalled_at = never;  // Unless `progress` changes.

    bool on_its_way() const { return state == State::asked || state == State::working; }
    bool provisional() const {
      return request == Request::data_when_held || request == Request::notice_when_held;
    }
    bool notice_only() const {
      return request == Request::notice_when_held || request == Request::final_notice;
    }
  };

  struct Unconfirmed {
    Term term;
    Answer answer;
    std::optional<std::vector<RunningSum>> sums;
  };

  void on_working(Leg& leg, const ReadReply& reply, Now now);
  bool works_too_long(const Leg& leg, Now now);
  bool needs_two_answers() const;
  void take_one_of_two(Leg& leg, Answer answer);
  void note_winner(NodeId node, Now now);
  Leg& leg_of(NodeId node);
  void ask(Leg& leg, Request request, Now now);
  bool awaits_news(NodeId node, Now now) const;
  bool is_third_asked(const Leg& leg) const;
  void send(Leg& leg, Now now);
  bool reached(Uptime when, Now now);

  bool fast_path_failed(Now now);
  bool wants_second_source() const;
  void advance_fast(Now now);
  bool eviction_declined() const;
  bool is_stable() const;
  bool is_confirmed(const Unconfirmed& provisional) const;
  Nodes holders() const;
  void pass_straggler(Now now);
  void confirm(Now now);
  void press(const Nodes& holding, Now now);
  void ask_alone(Now now);
  void advance_plain(Now now);
  void advance_each(const Nodes& nodes, Now now);
  bool is_arriving(const Leg& leg, Now now);
  int promise_of(const Leg& leg, Now now);
  Leg* best_unasked();

  bool enough_frontiers(Now now);
  static bool is_permanent(ErrorCode code);
  Duration patience() const;
  bool is_plainly_ahead(Now now) const;
  bool hopeless(Now now);
  Error failure() const;

  ReadId id_;
  Question question_;
  ReadTerms terms_;
  Instant at_;
  GroupLink& link_;
  Network& network_;

  const bool live_;        // Its instant was of the present when it began.
  bool promised_ = false;  // A replica has been working on it, so a large answer may be on its way.
  bool fast_;
  bool alone_ = false;
  Uptime answerable_at_;  // When its instant comes.
  MessageSaving saving_;
  Duration straggle_;  // How long a member may trail.
  Uptime held_by_two_ = never;
  Uptime proxy_due_ = never;
  Uptime pressed_at_ = never;  // When those two were told to go on without the third.
  std::optional<Epoch> wanted_;
  NodeId first_source_{};
  NodeId data_source_{};  // On the fast path.
  std::optional<NodeId> second_source_;
  Duration leeway_{};
  bool hedged_ = false;
  bool by_proxy_ = false;
  boost::container::small_vector<Leg, 4> legs_;
  Uptime first_reply_ = never;
  Uptime last_progress_;
  Uptime due_ = never;
  std::optional<Unconfirmed> unconfirmed_;
  std::optional<Answer> first_of_two_;
  std::optional<Result<Answer>> outcome_;
};

}  // namespace freezeframe::reads
