#include "gateway/late/side_stream.h"

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

constexpr std::size_t unacked_batches_max = 8;

// A batch that is not half full follows the last by this long.
constexpr Duration small_batch_every = 10ms;

// A deaf one polls this seldom, in graces.
constexpr int deaf_polls_every = 3;

}  // namespace

void SideStream::start(const Nodes& replicas) {
  const auto is_asked = [this](NodeId node) { return contains(writer_->replicas(), node); };
  const bool on_course =
      writer_ && (writer_->config() != nullptr || std::ranges::all_of(replicas, is_asked));
  if (on_course || context_.now.steady < start_at_) return;
  if (!writer_) nonce_ = Nonce{context_.random()};
  finishing_ = false;
  writer_.emplace(context_.network, StreamWriter::Options{.group = group_,
                                                          .roster = replicas,
                                                          .nonce = nonce_,
                                                          .owner = context_.setup.owner,
                                                          .grace = context_.grace(),
                                                          .side = true,
                                                          .of_a_rival = of_a_rival_});
}

bool SideStream::make_a_rivals(Uptime asked_at) {
  if (std::exchange(of_a_rival_, true)) return asked_at > opened_at_;
  RARE_PATH("gateway: a side stream becomes a rival's");
  finish();
  return false;
}

void SideStream::finish() {
  if (!has_stream()) return writer_.reset();
  if (finishing_) return;
  send_all();
  finishing_ = true;
  writer_->finish();
}

std::optional<std::vector<Parcel>> SideStream::on_message(NodeId from,
                                                          const GroupMessage& message) {
  if (!writer_) return std::nullopt;
  on_heard();
  const bool had_stream = has_stream();
  writer_->on_message(from, message, context_.now);
  if (has_stream() && !had_stream) {
    opened_in_ = writer_->config()->term;
    opened_at_ = context_.now.steady;
  }
  while (const std::optional<Batch> batch = writer_->take_acked()) {
    if (batch->body.empty()) continue;
    rejections_.on_acked(*batch);
    rejections_.report(drafts_.ack(), group_);
    drafts_.forget_acked(never);
  }
  const StreamWriter::State state = writer_->state();
  if (state == StreamWriter::State::opening || state == StreamWriter::State::open) return {};
  if (state == StreamWriter::State::refused) start_at_ = context_.now.steady + context_.grace();
  writer_.reset();
  return drafts_.take_back_unacked();
}

// P12. Live batches share the link, and wait behind whatever this stream has queued on it.
bool SideStream::has_room() const {
  return drafts_.unacked_batches() < unacked_batches_max &&
         writer_->window().has_room(writer_->acked(), writer_->sent().count) &&
         drafts_.open().bytes() < batch_bytes() / 2;
}

// A live batch may have to wait for the whole of one.
std::size_t SideStream::batch_bytes() const {
  return std::min(writer_->window().bytes(), Parcel::bytes_max);
}

void SideStream::log(const Offer& offer, Instant base, std::uint32_t layout, const Arrival& arrival,
                     Instant frontier) {
  CHECK(is_open() && base <= frontier, "P7: a record is logged as late ahead of the frontier");
  Draft& draft = drafts_.open();
  if (draft.empty()) draft.start(draft.number(), frontier);
  draft.include(arrival);
  draft.set_seal_before(frontier_ = frontier);
  logged_through_ = std::max(logged_through_, base);
  Link unused;
  draft.reject(offer, base, verdict_when_late(offer.flags), layout, unused);
  if (draft.bytes() >= batch_bytes()) send_all();
}

void SideStream::log(Parcel& parcel, Instant frontier) {
  CHECK(is_open(), "a parcel is logged with no side stream");
  if (writer_->window().bytes() < Parcel::bytes_max) {
    return parcel.records->for_each([&](const Offer& offer, Instant base, std::uint32_t layout) {
      log(offer, base, layout, parcel.arrival, frontier);
    });
  }
  send_all();
  Draft& draft = drafts_.open();
  draft.start(draft.number(), frontier_ = frontier);
  draft.include(parcel.arrival);
  logged_through_ =
      std::max(logged_through_, std::min(frontier, context_.greatest_base_of(parcel)));
  draft.reject_all(*parcel.records, Verdict::late);
  send_all();
}

// The replicas would never take a batch that a wrong clock had stamped far ahead, and it cannot be
// stamped again. They have taken the frontier.
Instant SideStream::logging_time() const {
  return std::max(std::min(context_.clock, frontier_ + context_.dataset->max_skew), past_arrivals_);
}

std::uint64_t SideStream::send_all() {
  if (!has_stream()) return 0;
  if (!drafts_.open().empty()) {
    RARE_PATH("gateway: a side stream logs records");
    drafts_.cut(*writer_, std::max(writer_->sent().seal, logging_time()));
    send_at_ = context_.now.steady + small_batch_every;
  }
  return writer_->sent().count;
}

Uptime SideStream::on_turn() {
  if (!writer_) return never;
  // L4. It would never learn that a revision is awaited, so its polls must not keep it open.
  if (has_stream() && context_.now.steady >= heard_at_ + context_.grace()) {
    if (context_.now.steady < silent_until_) return silent_until_;
    silent_until_ = context_.now.steady + deaf_polls_every * context_.grace();
  }
  const bool due = context_.now.steady >= send_at_ || drafts_.open().bytes() >= batch_bytes() / 2;
  if (due) send_all();
  writer_->set_logging_time(logging_time());
  return std::min(writer_->on_turn(context_.now), drafts_.open().empty() ? never : send_at_);
}

}  // namespace freezeframe::gateway
