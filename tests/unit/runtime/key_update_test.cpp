#include "runtime/security/tls.h"
#include "test_cluster.h"

namespace freezeframe::runtime {
namespace {

// Gives the plaintext that arrived.
Bytes carry(TlsSession& from, TlsSession& to) {
  Bytes scratch(1 << 10);
  Bytes arrived;
  for (Outbox& wire = from.sealed(); !wire.empty(); wire.consume(wire.front().size())) {
    require(to.open(wire.front(), scratch, [&](ByteSpan bytes) -> Result<> {
      arrived.insert(arrived.end(), bytes.begin(), bytes.end());
      return {};
    }));
  }
  return arrived;
}

TEST(KeyUpdate, ALongConnectionChangesItsKeysAndLosesNothing) {
  const TestCluster cluster(true);
  const auto context = TlsContext::create(cluster.file, {Role::reader}).value();
  const auto dialler = context->dial();
  const auto listener = context->accept();
  carry(*dialler, *listener);
  carry(*listener, *dialler);
  carry(*dialler, *listener);

  // A key is changed by a record of its own, so that write is longer than the others.
  std::map<std::size_t, unsigned> writes_by_size;
  for (unsigned turn = 0; turn < 140'000; ++turn) {
    for (const auto& [from, to] :
         {std::pair(dialler.get(), listener.get()), std::pair(listener.get(), dialler.get())}) {
      const Bytes sent{static_cast<std::uint8_t>(turn)};
      Outbox plaintext;
      plaintext.add_raw(sent);
      require(from->seal(plaintext));
      ++writes_by_size[from->sealed().size()];
      ASSERT_EQ(carry(*from, *to), sent) << turn;
    }
  }
  ASSERT_EQ(writes_by_size.size(), 2);
  EXPECT_EQ(writes_by_size.rbegin()->second, 4);
}

}  // namespace
}  // namespace freezeframe::runtime
