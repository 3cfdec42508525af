#define XXH_INLINE_ALL
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <random>
#include <vector>
using namespace std;
// 400 sensors x 8 slices x 6 pages of 320 bytes; 40 blocks. Each read is the pages wanted, with
// adjoining ones joined.
int main() {
  const long S = 400, T = 8, C = 6, P = 320, B = S * T * C * P, N = 40;
  int f = open("geo.dat", O_RDWR | O_CREAT, 0600);
  unlink("geo.dat");
  vector<char> b(B, 7);
  for (int i = 0; i < N; ++i)
    if (write(f, b.data(), B) < 0) return 1;
  fdatasync(f);
  mt19937 r(1);
  const char* L[] = {"sensor,slice,channel", "sensor,channel,slice", "channel,sensor,slice",
                     "slice,channel,sensor"};
  const char* Q[] = {"picture", "sensor", "channel"};
  for (int l = 0; l < 4; ++l) {
    printf("%s:", L[l]);
    for (int q = 0; q < 3; ++q) {
      double res[2];
      long reads = 0;
      for (int cold : {1, 0}) {
        vector<double> ts;
        if (!cold)
          for (int i = 0; i < N; ++i)
            if (pread(f, b.data(), B, i * B) < 0) return 1;
        for (int k = 0; k < (cold ? 7 : 41); ++k) {
          long w = r();
          vector<long> p;
          for (long s = 0; s < S; ++s)
            for (long t = 0; t < T; ++t)
              for (long c = 0; c < C; ++c)
                if (q == 0 ? t == w % T : q == 1 ? s == w % S : c == w % C)
                  p.push_back(l == 0   ? (s * T + t) * C + c
                              : l == 1 ? (s * C + c) * T + t
                              : l == 2 ? (c * S + s) * T + t
                                       : (t * C + c) * S + s);
          ranges::sort(p);
          vector<pair<long, long>> g;
          for (long x : p)
            if (!g.empty() && (x - g.back().second) * P <= 2048 &&
                (x - g.back().first) * P < 256 << 10)
              g.back().second = x + 1;
            else
              g.push_back({x, x + 1});
          reads = g.size();
          long base = r() % N * B;
          if (cold) posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED);
          auto t0 = chrono::steady_clock::now();
          if (cold) {
            posix_fadvise(f, 0, 0, POSIX_FADV_RANDOM);
            for (size_t i = 0; i < g.size();) {
              long a = g[i].first, e = g[i++].second;
              while (i < g.size() && (g[i].first - e) * P <= 8192 && (e - a) * P < 128 << 10)
                e = g[i++].second;
              posix_fadvise(f, base + a * P, (e - a) * P, POSIX_FADV_WILLNEED);
            }
          }
          for (auto [a, e] : g)
            if (pread(f, b.data(), (e - a) * P, base + a * P) < 0) return 1;
          ts.push_back(chrono::duration<double, micro>(chrono::steady_clock::now() - t0).count());
        }
        ranges::sort(ts);
        res[cold] = ts[ts.size() / 2];
      }
      printf("  %s %ld reads %.0f (%.0f) us", Q[q], reads, res[0], res[1]);
    }
    puts("");
  }
}
