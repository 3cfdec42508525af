// Tells gateways what a group has delivered under a key: tails, verdicts and causes.
#pragma once

#include <map>

#include "node/cause_watch.h"
#include "node/service.h"
#include "wire/key_messages.h"

namespace freezeframe {

class KeyService {
 public:
  explicit KeyService(const ServiceContext& context) : context_(context), causes_(context) {}

  void on_message(Peer from, KeyMessage&& message, Now now);
  void on_disconnect(Peer peer, Now now);
  Uptime on_turn(Now now, Instant ceiling, Instant wall);  // As gateways are shown them.

 private:
  using RequestKey = std::pair<Peer, std::uint64_t>;

  // It waits until the replica knows enough, and then for the history.
  struct Request {
    std::variant<AskTails, AskVerdicts, AskKeys> ask;
    bool paced = false;
    std::uint64_t serial = 0;  // Paced ones take their turns in this order.
    Uptime expires_at;
    bool started = false;
  };

  // An answer of tails whose recent records are being read.
  struct Gathering {
    Tails tails;
    std::size_t records = 0;
    std::size_t bytes_read = 0;
    std::size_t bytes_to_send = 0;

    bool add(const SharedBytes& page);  // False if it takes no more.
  };

  template <class Ask>
  void park(Peer from, Ask ask, bool paced, Now now);
  void tell_frontier(Peer to, const AskFrontier& ask, Frontier::Reading reading);
  Uptime start_paced(Now now);
  template <class Ask>
  bool has_reached(const Ask& ask);
  bool is_current(const Term& term) const;
  bool can_answer(const AskTails& ask) const { return is_current(ask.term); }
  bool can_answer(const AskVerdicts& ask);
  bool can_answer(const AskKeys& ask) { return has_reached(ask); }
  void answer(RequestKey request, const AskKeys& ask);
  void answer(RequestKey request, const AskTails& ask);
  void answer(RequestKey request, const AskVerdicts& ask);
  void add_recent(RequestKey request, Tails tails, Instant after);
  void add_pages(RequestKey request, Gathering gathering, RangeQuery range);
  void reply(RequestKey request, KeyMessage message);

  ServiceContext context_;
  std::map<RequestKey, Request> requests_;
  std::vector<std::pair<Peer, AskFrontier>> frontier_asks_;  // Since the last turn.
  std::uint64_t serial_ = 0;
  std::optional<RequestKey> paced_;  // The one that is under way, or has just ended.
  Uptime paced_at_ = long_ago;       // When that began; or else when the next may.
  CauseWatch causes_;
};

}  // namespace freezeframe
