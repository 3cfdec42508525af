#include "reader/scan_feed.h"

#include "base/check.h"
#include "history/reading/page.h"

namespace freezeframe::reads {
namespace {

// Two for each replica: it reads one while it sends the other.
constexpr std::size_t depth_max = 6;
constexpr std::size_t depth_growth = 3;

// With smaller pages a node reads each slice of a block several times.
constexpr std::size_t page_records_min = 1 << 10;
constexpr std::size_t page_growth = 2;
constexpr std::size_t run_bytes_min = 256 << 10;

}  // namespace

ScanFeed::ScanFeed(Question first, bool takes_all)
    : question_(std::move(first)),
      plan_(std::make_shared<const ChannelPlan>(range_of(question_.query).channels)),
      depth_(takes_all ? depth_max : 1),
      sources_(question_.roster) {
  const RangeQuery& range = range_of(question_.query);
  pieces_.push_back({.after = range.after, .to = range.to, .is_asked = true});
}

void ScanFeed::on_page(Place piece, const Answer& answer, std::shared_ptr<const ScanPage> page) {
  const auto& range = std::get<RangeAnswer>(answer.content.body);
  has_runs_ = range.runs.has_value();
  sources_.on_answer(piece->source, answer.from);
  piece->page = std::move(page);
  if (range.next) add_pieces(piece, range);
}

void ScanFeed::add_pieces(Place piece, const RangeAnswer& answer) {
  const auto next = std::next(piece);
  RangePosition after = *answer.next;
  for (const Instant cut : answer.runs ? std::span(answer.runs->cuts) : std::span<Instant>()) {
    if (cut <= after.stamp.instant || cut >= piece->to) continue;
    RARE_PATH("scan: a span is cut into pieces");
    pieces_.insert(next, {std::exchange(after, storage::position_through(cut)), cut});
  }
  pieces_.insert(next, {after, piece->to});
}

// The node checks what it reads, so the bytes were most likely spoilt on their way.
void ScanFeed::on_damaged(Place piece, NodeId from) {
  sources_.on_answer(piece->source, from);
  sources_.pass_over(from);
  *piece = {.after = piece->after, .to = piece->to, .needs_records = true};
}

std::shared_ptr<const ScanPage> ScanFeed::take_next() {
  if (pieces_.empty() || !pieces_.front().page) return nullptr;
  std::shared_ptr<const ScanPage> page = std::move(pieces_.front().page);
  pieces_.pop_front();
  depth_ = std::min(depth_ * depth_growth, depth_max);
  return page;
}

std::optional<ScanFeed::Request> ScanFeed::next_request(const Allowance& allowance) {
  RangeQuery& whole = range_of(question_.query);
  const std::size_t run_bytes =
      std::min<std::size_t>(allowance.page_bytes, std::max(allowance.run_bytes, run_bytes_min));
  const std::size_t depth =
      has_runs_ ? std::clamp<std::size_t>(allowance.run_bytes / run_bytes, 1, depth_) : 1;
  auto piece = pieces_.begin();
  for (std::size_t ahead = 0; piece != pieces_.end() && piece->is_asked; ++piece) {
    if (++ahead == depth) return std::nullopt;
  }
  if (piece == pieces_.end()) return std::nullopt;
  piece->is_asked = true;
  if (has_runs_ || piece->needs_records) piece->source = sources_.choose();
  whole.records_max = std::clamp(std::min(allowance.records, page_growth * whole.records_max),
                                 page_records_min, std::size_t{page_records_max});
  Request request{piece, question_, piece->source};
  RangeQuery& range = range_of(request.question.query);
  range.after = piece->after;
  range.to = piece->to;
  range.is_piece = piece->to < whole.to;
  range.run_bytes_max = piece->needs_records ? 0 : run_bytes;
  return request;
}

}  // namespace freezeframe::reads
