#include "history/upkeep/block_swap.h"

#include "base/check.h"

namespace freezeframe::storage {
namespace {

// No download has it, so a release that knows of no offers ignores them.
constexpr std::uint64_t offer_serial = unasked_serial - 1;

}  // namespace

void BlockSwap::set_peers(const Nodes& peers) {
  roster_.assign(peers.begin(), peers.end());
  roster_.push_back(self_);
  std::ranges::sort(roster_);
}

std::size_t BlockSwap::turn_of(Instant from) const {
  return checksum(serialize(from)) % roster_.size();
}

void BlockSwap::offer(const MadeBlock& made) {
  const Instant from = made.block.from;
  if (!is_wanted(from)) return;
  const Offer offer{made.block, made.checksum,
                    sender_of(from) == self_ ? made.details : SharedBytes()};
  send_(peer_of(fetcher_of(from)),
        FileChunk{.serial = offer_serial, .bytes = SharedBytes(serialize(offer))});
}

void BlockSwap::on_chunk(Peer from, const FileChunk& chunk, Now now) {
  if (download_) download_->on_chunk(from, chunk, now);
  if (chunk.serial != offer_serial || !is_node(from) || roster_.size() != 3 ||
      std::ranges::count(roster_, node_of(from)) == 0) {
    return;
  }
  Offer offer;
  codec::Reader in(chunk.bytes.span(), &chunk.bytes);
  if (in.get(offer); in.ok()) offers_[node_of(from)] = std::move(offer);
}

void BlockSwap::start_if_agreed(Instant from) {
  const NodeId sender = sender_of(from);
  const auto own = offers_.find(sender);
  const auto other = offers_.find(roster_[(turn_of(from) + 2) % roster_.size()]);
  if (own == offers_.end() || other == offers_.end() || own->second.block.from != from ||
      serialize(own->second.block) != serialize(other->second.block) ||
      own->second.checksum != other->second.checksum) {
    return;
  }
  agreed_ = own->second;
  offers_.clear();
  download_.emplace(sender, agreed_->block.name, agreed_->block.size, serial_++,
                    timing::chunk_pause);
}

bool BlockSwap::awaits(Instant from, Instant to) {
  if (roster_.size() != 3 || fetcher_of(from) != self_) return false;
  if (!agreed_ || agreed_->block.from != from) {
    agreed_.reset();
    download_.reset();
    fetched_.reset();
    start_if_agreed(from);
  }
  if (agreed_) return download_ && agreed_->block.to == to;
  // A peer that has cut its blocks elsewhere will never make this one.
  return std::ranges::none_of(offers_, [&](const auto& each) {
    return each.second.block.to > from && each.second.block.to != to;
  });
}

std::shared_ptr<const FetchedBlock> BlockSwap::take(Instant from, Instant to) {
  download_.reset();
  auto fetched = std::exchange(fetched_, nullptr);
  const bool fits = fetched && fetched->made.block.from == from && fetched->made.block.to == to;
  return fits ? fetched : nullptr;
}

Uptime BlockSwap::on_turn(Now now) {
  if (!download_) return never;
  if (const std::optional<AskChunk> ask = download_->on_turn(now)) {
    serial_ = download_->next_serial();
    send_(peer_of(download_->peer()), *ask);
  }
  if (download_->state() == Download::State::running) return download_->due();
  if (download_->state() == Download::State::complete) {
    RARE_PATH("a block is fetched in place of being rewritten");
    fetched_ = std::make_shared<FetchedBlock>(
        FetchedBlock{{agreed_->block, agreed_->checksum, agreed_->details}, download_->take()});
  }
  download_.reset();
  return never;
}

}  // namespace freezeframe::storage
