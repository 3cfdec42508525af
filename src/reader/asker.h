// Carries any number of questions to their groups. A reader may have several, each with its own
// thread and its own share of the groups.
#pragma once

#include <map>
#include <queue>

#include "reader/group_read.h"
#include "reader/read_window.h"
#include "reader/timing.h"

namespace freezeframe::reads {

class Asker final : public Machine {
 public:
  using Done = std::function<void(Result<Answer>)>;

  struct Task {
    Question question;
    ReadTerms terms;
    Done done;           // Runs once, in a later call to this machine. It may ask again.
    bool spare = false;  // As in MessageSaving.
  };

  // `seed` must differ between runs. `least` applies even while it is not busy.
  Asker(Network& network, std::uint64_t seed, MessageSaving least = {},
        int evicts_one_in = timing::reader_evicts_one_in)
      : network_(network), least_saving_(least), evicts_one_in_(evicts_one_in), next_id_(seed) {}

  // The task starts in the next turn; or, if this is busy and its instant is yet to come, soon.
  void ask(Task task) { waiting_.push_back(std::move(task)); }

  // Whether it has lately been asked about the present, or else for pictures and nothing larger.
  bool is_urgent(Now now) const {
    return now.steady < live_until_ || (now.steady < pictures_until_ && now.steady >= bulk_until_);
  }

  // How many reads have had to ask for one.
  std::uint64_t evictions() const { return evictions_; }

  std::size_t groups_known() const { return groups_.size(); }

  // A node without whose next reply no read can be answered. Waking costs more than a part does, so
  // until that one speaks, or a turn is due, the replies of the others may be left unread.
  std::optional<NodeId> last_awaited() const;

  // Fails every task.
  void abandon(const Error& error);

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override;
  Uptime on_turn(Now now) override;

 private:
  struct Group;
  // The fast reads of one instant that were started together, and so are awaited together.
  struct Picture {
    std::tuple<Instant, Uptime, bool> key;
    std::size_t unready = 0;  // Those that lack more than a member that they could leave out.
    std::vector<std::pair<Group*, ReadId>> ready;  // The others, which may have finished since.
  };
  struct Running {
    GroupRead read;
    Done done;
    Group& group;
    Uptime held_since = never;  // While its group's window holds it.
    Uptime alarm = never;
    bool sent_fast = false;
    std::shared_ptr<Picture> unready_in;
    std::optional<NodeId> sole_source;  // As counted in `parts_asked_alone_`.
  };
  using Reads = std::map<ReadId, Running>;
  struct Group {
    GroupLink link;
    ReadWindow window;
    Reads reads;
    std::vector<ReadId> sent_fast;  // News concerns only these, however many others are held.
    Uptime heard_at = long_ago;     // When a replica last gave its frontier.
    Epoch last_eviction;
    std::uint64_t last_finished = 0;  // As a count of `finished_`.
  };
  struct Alarm {
    Uptime when;
    ReadId id{};
    Group* group = nullptr;
    bool operator>(const Alarm& other) const {
      return std::tie(when, id) > std::tie(other.when, other.id);
    }
  };

  bool busy(Now now) const { return now.steady < busy_until_; }
  Uptime start_waiting(Now now);
  void start(Task task, Now now);
  void count_live_read(Now now);
  void on_news(Group& group, NodeId from, Instant sealed, Now now);
  Reads::iterator advance(Reads::iterator running, Now now);
  Reads::iterator finish(Reads::iterator running, Result<Answer> outcome, Now now);
  void join_picture(Running& running, bool spare);
  void note_ready(Reads::iterator running, Now now);
  void note_sole_source(Running& running, std::optional<NodeId> source);
  void note_straggle(Group& group, const GroupRead& read);
  void set_alarm(Reads::iterator running, Uptime when);
  void review_held(Reads::iterator running, Now now);
  void release_held(Now now);
  Uptime forget_groups(Now now);

  Network& network_;
  MessageSaving least_saving_;
  int evicts_one_in_;
  std::uint64_t next_id_;
  std::map<GroupId, Group> groups_;
  Uptime forget_at_ = never;
  std::vector<Group*> stirred_;  // Their windows may have reads to release.
  std::vector<Task> waiting_;
  std::shared_ptr<Picture> last_picture_;
  // By instant and deadline, which the parts of one picture share.
  std::map<std::pair<Instant, Uptime>, std::size_t> parts_asked_alone_;
  std::uint64_t finished_ = 0;
  Duration straggle_ = timing::straggle_min;
  std::uint64_t evictions_ = 0;
  Uptime last_start_ = long_ago;
  Uptime window_start_ = long_ago;
  std::size_t started_in_window_ = 0;
  Uptime busy_until_ = long_ago;
  Uptime subscribing_until_ = long_ago;
  Uptime live_until_ = long_ago;
  Uptime pictures_until_ = long_ago;
  Uptime bulk_until_ = long_ago;
  // Those that no longer match a read's `alarm` are skipped when they come up.
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
};

}  // namespace freezeframe::reads
