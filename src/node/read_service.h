// Answers reads for one replica (D7), and parks those whose instant it has not reached (P6).
#pragma once

#include <deque>
#include <map>
#include <set>

#include "node/crowd.h"
#include "node/proxy.h"
#include "node/scan_turns.h"
#include "node/service.h"
#include "wire/read_messages.h"

namespace freezeframe {

class ReadService {
 public:
  // A reader at 1,000 reads a second fills its share after a stall of 16 s; a selection of 40,000
  // sensors counts as 160 kB. Past either bound a read is refused as `overloaded`.
  static constexpr std::size_t parked_bytes_per_peer_max = 4 << 20;
  static constexpr std::size_t parked_bytes_max = 32 << 20;

  // The queries that wait for the disk may take this much between them, or one alone any size.
  static constexpr std::size_t running_bytes_max = 64 << 20;

  // A stall ends with many reads due at once. Batches get a turn after each this many.
  static constexpr std::size_t releases_per_turn_max = 16;

  // Each costs a message for each batch. Further readers get no news, and so ask for each notice.
  static constexpr std::size_t subscribers_max = 64;

  explicit ReadService(const ServiceContext& context) : context_(context) {}

  void on_message(Peer from, ReadMessage&& message, Now now);
  void on_disconnect(Peer peer, Now now);
  Uptime on_turn(Now now);

 private:
  struct Ticket {
    Instant at;
    Peer peer{};
    ReadId id{};
    auto operator<=>(const Ticket&) const = default;
  };
  struct Parked {
    Read read;
    Uptime until;
    std::size_t bytes = 0;
  };
  using Queue = std::map<Ticket, Parked>;
  struct Subscriber {
    Peer peer{};
    Uptime until;
    Duration slack{};
    Instant told = beginning_of_time;  // The seal of the last row that it was sent.
  };
  // A reader that has had this replica's row, and may be waiting for the others'.
  struct Combiner {
    Peer peer{};
    Uptime until;
    Row told;
  };

  Revision logged_awaited(const Read& read) const;
  std::array<Queue*, 4> queues() { return {&provisional_, &alone_, &with_late_, &plain_}; }
  Queue& queue_for(const Read& read);
  bool has_revision(const Ticket& ticket, Instant revision);
  struct LastPicture {
    Bytes query;
    Term term;
    Uptime until;
    QueryAnswer answer;
    std::size_t bytes = 0;
  };

  bool answer_if_ready(const Ticket& ticket, Read& read);
  void run_query(const Ticket& ticket, Read& read, ReadReply reply);
  void park(const Ticket& ticket, Read&& read, Now now);
  Queue::iterator unpark(Queue& queue, Queue::iterator parked);
  bool release(Queue& queue);
  void expire(Queue& queue, Now now);
  void subscribe(Peer peer, const Read& read, Now now);
  void send_news(Now now);
  void note_combiner(Peer peer, const Row& told);
  void send_new_epoch();
  // With the sums of the instants after that one.
  void send_row(Peer to, Row row, Instant after);
  std::optional<std::vector<RunningSum>> sums_for(const Row& row, Instant after,
                                                  Instant through) const;
  void hurry_for_crowd();
  Instant expected_after(Instant sealed) const;

  ReadReply reply_to(const Ticket& ticket, ReadReply::Outcome outcome) const;
  void refuse(const Ticket& ticket, ErrorCode code, std::string why);
  bool may_give_proxy(const Epoch& epoch) const;
  void send_answer(Peer to, ReadReply&& reply, bool alone, std::size_t bytes);
  void send(Peer to, ReadReply&& reply);

  ServiceContext context_;
  Queue plain_;
  Queue provisional_;
  Queue alone_;
  Queue with_late_;  // These wait for the late frontier.
  std::vector<Subscriber> subscribers_;
  std::vector<Combiner> combiners_;
  Crowd crowd_;
  // A crowd's requests are read only as batches come. So while many come after their instants, the
  // next batch is asked for on behalf of those that are still to come.
  Uptime unannounced_at_ = long_ago;
  Instant guessed_ = beginning_of_time;
  ScanTurns turns_;
  Proxy proxy_;
  bool was_settling_ = false;
  LastPicture last_;
  Uptime now_;
  Uptime next_expiry_ = never;
  std::size_t parked_bytes_ = 0;
  std::map<Peer, std::size_t> parked_bytes_of_;
  std::set<std::pair<Ticket, ReadReply::Outcome>> running_;  // The History bounds their number.
  std::size_t running_bytes_ = 0;
  std::deque<std::pair<Peer, ReadId>> long_answers_;  // The latest that were sent.
};

}  // namespace freezeframe
