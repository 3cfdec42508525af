// A batch as its gateway keeps it: from its first record until a little after its ack.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <memory>
#include <utility>

#include "base/host.h"
#include "gateway/row_writer.h"
#include "wire/batch.h"

namespace freezeframe::gateway {

// An offer that owns its contents, because it has to wait.
struct Held {
  Key key;
  SensorTime time;
  Instant base;  // For a record with no time, its arrival.
  std::uint32_t flags = 0;
  bool cleared = false;    // A look-up has shown that the key has no verdict.
  bool suspect = false;    // It may have been delivered by a stream whose end is forgotten.
  bool overheard = false;  // While standing by, and late by now. Its search may be short.
  std::uint64_t ticket = 0;
  Uptime since;       // It was offered no earlier than this,
  Uptime offered_by;  // and no later than this.
  boost::container::small_vector<std::uint8_t, 32> values;
  std::vector<Token> causes;

  Held(const Offer& offer, Instant base_time, Uptime now);
  Offer offer() const { return {key, time, flags, {values.data(), values.size()}, causes, ticket}; }
  std::size_t bytes() const { return sizeof *this + values.size() + causes.size() * sizeof(Token); }
};

// A record that has been judged, in a batch that may or may not be acked.
struct Judged {
  Record record;
  Verdict verdict = Verdict::saved;
};

class Draft {
 public:
  Draft() = default;
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;

  void start(std::uint64_t number, Instant seal_before, Uptime now);
  void learn_layouts(const std::vector<Layout>& layouts);

  // The hot path. `latest` is the sensor's link, which is moved on.
  void save(const Offer& offer, std::uint32_t flags, Stamp stamp, std::uint32_t layout,
            Link& latest) {
    saved_.add(offer, flags, stamp, layout, std::exchange(latest, link_to(saved_.size(), false)));
  }

  void reject(const Offer& offer, Instant base, Verdict reason, std::uint32_t layout, Link& latest);

  // A retry or a conflict. It is not stored, but is answered only when this batch is acked.
  void repeat(const Offer& offer, Stamp stamp, Verdict verdict, std::uint32_t layout);

  // The causes of the record just added, in case it has to be judged again (G3).
  void keep_causes(const Key& key, std::span<const Token> causes);
  void add_note(SensorNote note) { content_.notes.push_back(std::move(note)); }
  void age_to(Uptime since) { since_ = std::min(since_, since); }

  // Nothing may be added afterwards.
  const BatchContent& close(Uptime now);

  std::uint64_t number() const { return number_; }
  Uptime closed_at() const { return closed_at_; }
  Uptime since() const { return since_; }
  std::size_t offers() const { return saved_.size() + rejected_.size() + repeats_.size(); }
  bool empty() const { return offers() == 0 && content_.notes.empty(); }
  std::size_t bytes() const { return saved_.bytes() + other_bytes_; }

  // The record at `link` if it has this key. Otherwise moves `link` to the one before.
  std::optional<Judged> match(Link& link, const Key& key) const;

  // Gives the verdicts of a closed draft, in up to three calls.
  void report(GroupId group, const std::function<void(const Verdicts&)>& listener);

  // Its offers, as they came, with retries last. `base` is the stamp, and so may be lifted.
  std::vector<Held> unpack() const;

 private:
  Link link_to(std::size_t row, bool rejected) const {
    return {static_cast<std::uint32_t>(number_), static_cast<std::uint32_t>(row), rejected, true};
  }

  std::uint64_t number_ = 0;
  std::size_t other_bytes_ = 0;
  BatchContent content_;
  Records repeated_;
  RowWriter saved_{content_.saved};
  RowWriter rejected_{content_.rejected};
  RowWriter repeats_{repeated_};
  Instant seal_before_;
  Uptime since_;  // None of its records was offered before this.
  Uptime closed_at_;
  std::vector<Verdict> repeat_verdicts_;
  std::vector<std::pair<Key, Token>> causes_;
  std::vector<Verdict> all_saved_;
};

// The drafts of one stream, oldest first: some that are acked, those that are not, and the open
// one.
class Drafts {
 public:
  Drafts();

  Draft& open() { return *open_; }
  const Draft& open() const { return *open_; }

  // Forgets everything, for a new stream.
  void restart(Instant floor, const std::vector<Layout>& layouts, Uptime now);

  // The open draft has been sent with this seal.
  void cut(Instant seal, const std::vector<Layout>& layouts, Uptime now);

  // The oldest that was sent and not acked has been acked now.
  Draft& ack();

  // Acked drafts are kept only so that a quick duplicate needs no look-up.
  void forget_acked(std::size_t keep);

  // Searches a sensor's last few records. Finding nothing proves nothing.
  std::optional<Judged> find(Link latest, const Key& key) const;

  // The offers of all that are not acked, oldest first.
  std::vector<Held> unpack_unacked() const;

  std::size_t unacked_batches() const { return sent_.size() - acked_; }
  std::size_t unacked_bytes() const { return unacked_bytes_ + open_->bytes(); }

  // When that batch was sent, if it is still kept.
  std::optional<Uptime> sent_at(std::uint64_t number) const;

  // No record without a verdict was offered before this.
  Uptime oldest() const;

 private:
  const Draft* draft_of(Link link) const;

  std::unique_ptr<Draft> open_;
  std::deque<std::unique_ptr<Draft>> sent_;
  std::size_t acked_ = 0;  // How many of `sent_`.
  std::size_t unacked_bytes_ = 0;
  std::vector<std::unique_ptr<Draft>> spare_;
};

}  // namespace freezeframe::gateway
