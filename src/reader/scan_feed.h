// One group's part in a scan. Its span is cut into pieces where the answers say that pages will
// end, and several pieces are asked for at once, of all the replicas.
#pragma once

#include <list>

#include "reader/page_sources.h"
#include "reader/scan_page.h"

namespace freezeframe::reads {

class ScanFeed {
 public:
  struct Piece {
    std::optional<RangePosition> after;
    Instant to;
    bool is_asked = false;
    bool needs_records = false;  // Its runs came damaged.
    std::optional<NodeId> source;
    std::shared_ptr<const ScanPage> page;  // Once it has come.
  };
  using Place = std::list<Piece>::iterator;

  struct Request {
    Place piece;
    Question question;
    std::optional<NodeId> source;  // The replica to ask first, if it matters.
  };

  // What it may hold ahead of the consumer.
  struct Allowance {
    std::size_t records = 0;
    std::size_t run_bytes = 0;
    std::size_t page_bytes = 0;  // Of runs, in one page.
  };

  // Its first piece is all of that question, which has been asked.
  ScanFeed(Question first, bool takes_all);

  Request first_request() { return {pieces_.begin(), question_}; }
  const std::shared_ptr<const ChannelPlan>& plan() const { return plan_; }

  void on_page(Place piece, const Answer& answer, std::shared_ptr<const ScanPage> page);
  void on_damaged(Place piece, NodeId from);

  // Null until it has come.
  std::shared_ptr<const ScanPage> take_next();

  std::optional<Request> next_request(const Allowance& allowance);

 private:
  void add_pieces(Place piece, const RangeAnswer& answer);

  Question question_;
  std::shared_ptr<const ChannelPlan> plan_;
  std::list<Piece> pieces_;  // In order, from the first that has not been taken.
  bool has_runs_ = false;    // The last answer had.
  std::size_t depth_;        // It grows as pages are taken, since a consumer may want only one.
  PageSources sources_;
};

}  // namespace freezeframe::reads
